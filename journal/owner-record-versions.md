# The owner record on a versioned bucket

## Problem

The leader rewrote `owners/CLUSTER_ID` every 2 s, and a takeover watched for that. A versioned bucket kept 43,000 versions a day. At the server's limit the writes failed with one warning,
and a takeover of the running cluster passed its check. No other object in the store was rewritten.

## Options

| Option | Result |
|---|---|
| A new name for each renewal | Avoids the limit, but leaves a version and a delete marker every 2 s |
| Delete by version ID | Needs another right and another method in every store, and Object Lock forbids it |
| Rarer renewals | Still unbounded, and a takeover waits as much longer |
| Write only after an election or a recovery, under a new name; a takeover leaves a challenge | Chosen, and the only one built. A renewal is two listings |

The owner answers by deleting the challenge and by writing a record, so it is noticed on a full store and without the right to delete. Challenges are not below `owners/`, where a running cluster of
commit c92d8e4 would take one for another owner and withdraw.

On MinIO with a limit of 8 versions per object, `owners/` had 2 versions after 20 s, and the takeover was refused. As before, an owner that cannot reach the store at all is not noticed. It reports that, and stops when it sees the new owner.

## Mutations

| Mutation | Fails in `StoreOwnershipTest` |
|---|---|
| Every renewal writes | `writesOneRecordUnderANewNameForEachLeaderAndAttempt` |
| The owner answers only by a write | `ownerKeepsAFullStore` |
