# A damaged node record or shard made requests wait for their timeout

Found by an independent model tester of the operator's tools. After the kill of a node with a damaged record, each request for its databases waited for `--request-timeout`, and its error named
no object. One shard that could not be loaded did the same to every listing of databases.

## Causes and fixes

| Cause | Fix |
|---|---|
| The watchers repeated the seal for ever, so the dead node remained its shards' owner, and no claim was tried | If the node record is unreadable, they give the member up. Claims then report the record's key. Once it is restored, a claim completes the seal |
| A listing waited until every shard had answered | It asks the node that should serve a missing shard, and returns the error of that node's claim |

A listing does not skip the shard: migrations and billing would take the partial list for a complete one.

## Twins

A claim reads the owner's record itself, so a member that is given up while it runs loses no commit. A damaged batch already let the seal complete.

## Tests and cost

The scenarios `damaged-node-record` and `listing-beside-damage`. There is no cost.
