# Draining a degraded machine

## Problem

A fleet machine lost 4.3 of its 8 cores to its hypervisor for three minutes, made 1-3% of all queries late in short bursts, and kept its key groups. The [rule for slow workers](stragglers.md) needs busy tasks or
continuous stalls, and removes one worker at a time. Other machines ordinarily lose up to 2.5 cores and are hardly ever late.

## The measure

| Option | Outcome |
|---|---|
| A query's time inside the worker | Not built. A query waits in the socket, before the worker can read a clock |
| The kernel's receive timestamps | Not built. They add work to every read |
| The lateness of the liveness thread's timer | Chosen. It wakes 20 times a second anyway, with the time slice of a query thread. It can miss a stall under 50 ms |
| Stolen time as a share of demand | Not built. An ordinary machine with 2.5 cores used and 2.5 stolen already has 50% |
| Stolen time as a share of all cores | Added, because stalls over 100 ms can be many seconds apart. One small read per second |
| The threads' `schedstat` | Added for a busy worker that a neighbor or a quota slows without stalling it. It reads a file per thread, so other workers skip it |

A stall may make 1% of a machine's queries late: with 50 machines that is the 0.02% which recovery time allows. The limit for stolen time comes from replaying 14 machine records of 3-7 minutes from two
healthy fleet runs. At 35% of the cores, the longest late periods were 22, 14 and 12 s, and 15 s would drain. At 44%, the longest was 5 s. The limits for late wake-ups and for waiting for a core are estimates.

A late second adds up to 6 s of credit and a punctual one takes one, so bursts form one period. Each machine's worst worker is left out, or one slow process would drain its neighbors.

## A wrong assumption: a cold machine is never at fault

The first version drained a machine without an earlier steady state only after 60 s, and never while its workers used twice the median CPU time. With 1,000 workers and no such rule, three of 50 machines were saturated from
their start; one of them had only 0.5 cores stolen. Single workers there were silent for over 1.1 s, were evicted and rejoined: six rollbacks in 2.5 minutes. The first version would hardly have helped.

Now a silent worker gets 10 s if its machine answers probes and its neighbors have reported stalls, and a stall of about half a second ends the allowance for warm-up.
The cost: a process that really stops on such a machine leaves its keys unanswered for 10 s. A lease used to follow the third longest recent gap and ignore those over 1 s, so it kept lapsing. After three gaps it now follows the longest.

## Another: the liveness thread stands for a query thread

It does for stalls of the whole process. But with 24 busy processes on one machine's core, 1,406 queries were late in 38 s and nothing was drained: the scheduler runs a thread promptly while it needs less than its fair share.
In a repetition, the query thread waited for the core for about 90% of the time. Workers now read their query threads' `schedstat` once a second. Its limit of 40% is an estimate, and has not run on a fleet.

## Returning and restarted machines

A run with 1,000 workers, 20 on each machine, showed three faults of joins:

- 41 key groups were unprotected for 4 s after a join. The first guess, the joiners' small state capacity, was wrong. A joiner opens its backup connections during the preparation, and sent nothing on them.
  Holders close a connection that is silent for 20 checkpoints, which here elapsed at the barrier, so the copies were seeded again. The joiner now sends keepalives.
- A machine joined in three handoffs of 1, 18 and 1 workers. One worker of a starved machine was a member while the others prepared, and replicated checkpoints took up to 5.1 s.
  Without such a member they mostly took 0.1 to 0.4 s. The standbys of a machine now wait for each other.
- Starved machines failed seven joins, and only the workers that failed twice were quarantined. A longer timeout than 3 s was rejected: keepalives are sent every 250 ms regardless of barriers,
  and a machine that is silent for so long would delay every barrier as a member. A returning machine is now quarantined again at its first failure.

## Cuts between machines

Outages were timed per pair of workers, so each new gateway started another 5 s. They are now timed per pair of machines, and the machine is removed as a whole. A single silent link looks the same in a mesh as between gateways,
so it costs a machine's capacity for a quarantine, if the others have room. A cut between two groups of machines still costs one attempt for each machine that is removed.

## Results

One run each, on a shared, overloaded machine, in network namespaces. The benchmark had 3 machines of 2 workers and 2,000 queries/s.

| Fault | Result |
|---|---|
| `degrade-machine` | Recovery time 18.3 s, no rollback |
| `partition-machines` | 7.5 s, one rollback |
| `lose-zone` | 0.50 s, one rollback |
| A cut between two gateways' machines of 4 workers | Input resumed after 7 s, with one rollback. c92d8e4 needed 56 s and 8 rollbacks with 8 workers each |

The first version drained nobody in fleet runs with 56 and 200 workers, which included cold starts, preloads, joins and machine losses.

## Keeping them out

On an unselected fleet, every slowest worker of a recovery was on a machine that had been drained and admitted again, in a cluster that was 85% idle. A fifth of the machines could not be drained at all, because the limit was a tenth.

| Question | Options | Chosen |
|---|---|---|
| When a machine returns | After a doubling quarantine, as before; never; after a healthy period while idle; after one under load | Under load. An idle virtual machine gets its few cycles promptly, so idleness proves nothing |
| Which load | The standby's warm-up; a spin loop | The loop, with a member's mean CPU time. The warm-up reads Kafka and runs at full speed, so several workers of a healthy machine could fail it |
| How many are drained | A tenth; by capacity | Up to a minority, while the rest use 70% of memory and CPU time. One returns at 85%, so the two rules do not alternate. In a backlog 70% suffice, and dips only delay it: one seed needed 47 s for an unbroken 15 s |
| Who remembers a drain | The log; the leader; the machine's workers | The workers report it. That needs no new format, and an evicted leader's successor keeps the machine out |
| The gateway role | A topology that avoids the machine | Not built. A gateway forwards only its own machine's traffic, so without splits it carries no other key's records. In the two-hop exchange, a degraded worker relays until its drain |

Four rules would have defeated it:

- The rule for symptoms that follow the data. A drained machine's key groups also go to the other noisy machines, which then seemed to have inherited its fault and waited 60 s. A fault that began before the removal is no longer inherited.
- The allowance for warm-up. A machine without splits uses more CPU time per record, which looked like compilation. Once degraded, a machine has no such allowance.
- More input as an explanation while the job lags. One held key makes the job lag for good, so nothing was found. A tester (a model) showed that on real processes. Held events and blocked splits are now no backlog.
- "Most machines are late, so none is." A machine with ten times the median delay now counts.

Moving splits with the ordinary planner would have given the machine further key groups in their place, so that move has its own plan.

`keyflow bench --profile smoke --workers 20 --workers-per-machine 2 --scan-rate 20000 --query-rate 10000 --noise --fault lose-machine`, three runs each on 32 cores, without ahead-of-time caches:

| Version | Good queries without a fault | Recovery time |
|---|---|---|
| Before | Not recorded | None within 70 s |
| With these rules, and the earlier detector | 98.8, 99.88 and 99.17% | 0.56, 0.56 and 0.46 s |
