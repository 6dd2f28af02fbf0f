# A partition that reset connections fenced both sides

Found by an independent model tester of client histories. Connections between two halves of four nodes were reset, and all four nodes were fenced.

## Cause and fix

A watcher whose connections were refused won every tie, so that the survivor of two nodes took over at once. But a firewall refuses connections too, and both sides then had a
majority. Now only the side with the lowest address wins a tie. In a cluster of two, the other node takes over once it has been refused for 0.9 s and its own record
is still live: a running peer would have fenced it by then.

## Twins

The vote of a joining node and that after a timeout already used the address.

## Test and cost

The scenario `rejecting-partition`, with sides of one to three nodes. If exactly half of the nodes are killed, that with the lowest address among them, the takeover starts after 0.9 s in a cluster of two
and after 1.7 s in a larger one. It started after 0.1 s.

The fix made 11 of 200 seeds of `busy-sealer` fail. A watcher now needs one more vote, so it could reach a record that another had long frozen, and it counted as busy while it read that. It no longer does.
