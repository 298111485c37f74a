# What commands report, and what repairs keep

## The problem

`keyflow rejected replay` printed the number of records that it had submitted. One wrapper made every event of the parcel job fail again, the command said "replayed: 1",
and a later `delete --all` lost the event. An audit of all commands found these others:

| Command | Reported | Had seen |
|---|---|---|
| `replay` of held or refused records | Retried | That the request was delivered |
| `set-aside`, `delete` | Set aside | A timeout, possibly; and only the records known at the start |
| `resume` | The job continues | A log entry |
| `local restart`, `add-worker` | Started | A process, possibly dead |
| `savepoint --stop` that fails | Nothing about the job | The job may be stopped |
| Any, with its output on a full disk | Exit code 0 | `PrintStream` swallows the error |

## Finding the records that failed again

| Option | Verdict |
|---|---|
| Count in the replay task | Misses a stage that rejects or holds the event, and a sink that refuses it |
| Compare the totals of rejected records | Live input is rejected meanwhile |
| Mark replayed events in the record header | Exact, but changes the hot path and two stored formats for a rare command |
| **Compare the listings before and after, by source offset** | Chosen. The leader keeps 8 bytes for each failure |

The comparison errs towards failure for events without an existing split, which have no offset. It cannot see a source record whose event waits behind a key that was held before.

## Repairs

The held records of a dropped split are written as output of the imported checkpoint. Writing their file directly was simpler, but a restore that then failed would have left each record both held and rejected.

After a lost log, nothing says which catalog had committed. Adding that to the manifest would not help the stores of 0.1.0, and would be stale by up to a checkpoint interval.
The newest catalog is unsafe: it is written before its replay, so a crash between the two looks like a deletion. The restore therefore trusts only the replay position in the checkpoint, and compares records by content.
These copies are files and not output, because output would go to the dead-letter topic a second time.

## Wrappers

Both the missing fence of the Kafka sink and the failed replay were default methods that a wrapper inherited. `WrapperTest` now finds every class that implements an interface and has a field of that type.
The first run of the sink's contract test found a further fault: Kafka's producer gives an oversized record a batch with a few spare bytes, a tiny record joins it, and the refused batch is split into itself until the timeout.
