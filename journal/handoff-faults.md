# Faults at the steps of handoffs

About 18,000 seeds missed bugs 162 and 163. Each needs three or four small faults within one handoff, and the simulation's independent faults are mostly large enough to end it.
`HandoffFaults` (seeds from 9,000,000,000) injects only small ones, at each step: late first replies on new backup links, a failed writer, delayed log commands, slow manifests and elections.

The runs below undid the sender's fix of 162 and the completeness check of 163. The holder's gap check stayed, and counts as a violation.

| Faults | Seeds | Found 162 | Adoptions that lacked a participant | Found 163 |
|---|---|---|---|---|
| Replies 0.5 to 3.4 s late, any writer fails, any cluster | 100 | 0 | Not counted | 0 |
| Replies 2 to 3.4 s late, mostly the last writer fails, 3 to 5 workers, mostly no sink | 60 | 1 | 2 | 0 |
| More failed writers, delays and elections | 300 | 3 | 28 | 0 |

In none of those adoptions had the missing worker written another's part, so **no random seed has found 163 yet**. Only `CheckpointLogScenarioTest` shows it.

Seed 9,000,000,061 found something else, also with both fixes: a checkpoint lists no backup for a key group of a worker that had just joined, after an election and during the next handoff (M7).
The run stops there, without a wrong answer. The cause is not known, and it is open as `protection-lowered-after-join`.
