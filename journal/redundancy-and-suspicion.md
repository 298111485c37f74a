# Seeing and preserving redundancy

## The problem

After the loss of a zone, the status said `RUNNING` and did not name the missing coordinator, so an operator could restart a second one and end the quorum. A restarted worker passed `/readyz`
while thousands of key groups had no backup. On 1,000 workers, optional handoffs silenced owners and their backups together, and their eviction needed the store for 21 to 54 s.

## Decisions

The alternatives were rejected by reasoning, without measurements.

| Decision | Alternative, and its fault |
|---|---|
| `/readyz` waits for backups once in a worker's life | Following the protection all the time would make every pod unready after one machine's loss |
| It gives up after 15 s without seeding | A cluster without memory for backups would never finish a deployment. `keyflow wait` stays strict |
| The leader computes `redundancy_gaps` | The command, the dashboard and the metrics would each have their own rule |
| Recovery timelines are log entries, written when the job serves or after 2 s | Followers cannot build them, because only the leader gets reports. A write for each phase would compete with the recovery |
| A SIGTERM waits up to 300 ms for the other workers of its machine | The first signal started a handoff by itself, and the others needed a second |
| One suspect cancels an optional handoff, and each repetition needs one more | With a fixed threshold of one, a worker that often pauses prevents a join that the job may need for memory |
| The leader repeats probes every 250 ms, but only for a paused pair | Probing each paused worker from each coordinator fills its accept queue, which then looks like a lost machine |
| Log lines come from a decorator of the event log | A log call in the leader's code would also report the simulated evictions of its warm-up |

The wait for a paused pair has a cost. An attempt excludes every suspect, so a third worker that is lost meanwhile waits too, for at most 10 s.

## Mutations

`RedundancyScenarioTest` fails for each of these: an optional handoff is not cancelled; the leader does not wait for a paused pair; it does not repeat the probes;
`/readyz` ignores backups; a SIGTERM does not wait for its machine.
