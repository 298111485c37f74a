# Schedules across epochs

## The problem

Each epoch built its splits' and keys' timers anew. With an idle partition, five drains 7 s apart stopped the watermark for 35 s, because the idle timeout of 10 s never
ran out. Reading the source tasks and the operator for every field that holds a time found more of the kind:

| What restarted | Effect of frequent epochs |
|---|---|
| The idle timeout, the delay of a jump, the count of live periods | No watermark. A split's first event is a jump too, so a new job never got one |
| The hold delay and the failure count of a blocking record | The partition stayed blocked. A call that hangs was made again by each reader |
| The delay after a timed-out call | Never retried |
| The backoff of held keys | All retried at once, which also used up `rejectAfterRetries` |
| The ends that a reader had observed in a backlog | `lag_ms` rose although the reader advanced |
| Watermarks that a keyed task had delayed for idle splits | Another second or two each time |

## Options

| Option | Verdict |
|---|---|
| Keep the objects of the splits that stay on a worker | Does nothing for what moves, or for a recovery |
| Send the timers in the handoff's messages | A second format, and still nothing for a recovery |
| Wall-clock deadlines in the checkpoint | A skewed or stepped clock would make a split idle early, and its events late. A restored savepoint would have every deadline behind it |
| **Durations in the split's position; job time in the held key's header** | Chosen |

A position is written anew at every barrier, so it can hold durations, which need no shared clock. They lose the pause between two epochs, so a timeout is never early.
A header is written only when it changes, so it needs an absolute time, and job time is the monotonic clock that workers share.
Splits do not use job time, because a job without keyed stages does not checkpoint it.

Every position goes into the Raft log four times a second. The new fields are therefore absent for a busy, healthy split: durations under 100 ms are left out, and a backlog keeps about eight ends.

## What is deliberately not continued

- A split that was idle is reported as idle at once, but as never confirmed. Otherwise the keyed tasks would drop their delayed watermarks. The first design gave it the time at which it became idle;
  that is wrong if the old reader had been cut off from the broker meanwhile.
- Inherited ends lower `lag_ms`, but do not confirm a split, so the end of a recovery and TTL still rest on the new reader's own observation.
- A recovery retries exceptions at once. A restart often is the repair, and a rollback can bring back a key that had been resolved.
- A joining worker starts without delayed watermarks, so its keys wait that second once.
