# How long a fallback waits for input

## Problem

A fallback refused queries until it had the discarded checkpoint's positions again. With Kafka down for 60 s, that was 60 s, against 1.4 s without backups. A failing stateless function had the same effect.
`keyflow chaos` had found this (seed 734808476), and was changed to wait for backups. That wait is removed.

## Options

| Option | Result |
|---|---|
| One second from the restore, as without such positions | Serves rolled-back state during every replay that takes longer, although it would finish |
| A source sends its catch-up marker after a second without progress | Its thread can be blocked in the reader or a function, and the marker can wait behind a blocked stage |
| Each worker judges by its own tasks | While one partition is down, the others keep all keyed tasks busy, so nobody stops waiting |
| Workers report their remaining records | Each report is a change, and costs the leader a step |
| Workers report one of four states, and the leader combines them | Chosen, and the only one built. Progress of keyed tasks counts only while no split is blocked |

## Results

| Case, one run each | Before | After |
|---|---|---|
| Simulated: an owner and its backup are killed while the source, one partition or a function fails for 20 s | Until the fault ends | 1.0-1.8 s |
| Processes on a busy machine: two of three workers are killed while a `map` throws | No answer until it works | About 2 s |

A source that gets no credit for a whole second counts as blocked. With functions that slow, a fallback serves as early as a cluster without backups does.

The simulation's checker lowers its floor only after a worker has logged `catch_up_stalled`, at least a second into the attempt. It does not model the progress itself; `FallbackScenarioTest` covers that.
`keyflow check` never had a floor for a new attempt, and is unchanged.

## Mutations

| Mutation | Fails in `FallbackScenarioTest` |
|---|---|
| Workers ignore the leader's decision | `servesOneSecondAfterTheReplayHasStalled`, all three cases |
| Busy keyed tasks count although a split is blocked | The same, one case |
| The timeout ignores progress; the leader ignores the keyed tasks' progress | `waitsForASlowReplayThatAdvances`, each |
