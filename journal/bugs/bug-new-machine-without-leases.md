# Bug new: a machine that reaches only the leader was evicted one worker at a time

**Found by** an independent tester (a model), on real processes.

**Symptom.** Each worker cost 2.1 s and a rollback, so three exceeded the limit of 5 s.

**Cause.** `LeaseLossDetector` named one worker, and each attempt restarted the others' 2 s.

**Fix.** The fault includes the workers of that machine that have lacked a lease for at least half as long. A second tester then showed the same with three machines. So it also includes workers of other machines that both followers miss, which excludes a lapse on saturated cores.

**Cost.** Evicting several machines can need a fallback, so in a store outage each still takes one attempt. One attempt evicts at most half of the workers, or one machine, so more take several. That is open as `most-workers-lack-leases`, with an expected failure.

**Test.** `LeaseScenarioTest.evictsAMachineThatReachesOnlyTheLeaderInOneAttempt`, which took 6.6 s without the fix, and `keepsTheWorkersOfAMachineThatHaveALease`. `evictsUpToHalfOfTheWorkersThatReachOnlyTheLeaderInOneAttempt` covers several machines.

**Rerun.** `machine_without_followers.py` passed. So did `machines_without_followers.py`, with one rollback and 1.9 s.
