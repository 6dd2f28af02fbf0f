# `flotilla drain` through a load balancer stopped an arbitrary node

**Found by** an independent model tester who followed the manual, with `FLOTILLA_URL` set to the load balancer. One node exited, and the command failed after its timeout, which invites a second run.

**Cause.** The command checked no identity, and waited for a refused connection. Through the proxy of a single node, it therefore failed too.

**Fix.** It first reads the status on 17 connections, and refuses if two nodes answer. A balancer with affinity passes that, so it also refuses the `--public-url`, unless that is the node's own URL.
It then waits until that incarnation no longer answers. Requiring the advertised URL would refuse `127.0.0.1` and port forwards. A balancer with affinity that no node knows as its public URL looks like one node.

**Test.** `drain_refuses_a_load_balancer_and_accepts_the_proxy_of_one_node`, which failed before. The cost is 17 requests.
