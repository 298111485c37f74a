# Bug new: a machine that reaches only the leader was evicted one worker at a time

**Found by** an independent tester (a model), on real processes.

**Symptom.** Each worker cost 2.1 s and a rollback, so three exceeded the limit of 5 s.

**Cause.** `LeaseLossDetector` named one worker, and each attempt restarted the others' 2 s.

**Fix.** The fault includes the workers of that machine that have lacked a lease for at least half as long.

**Cost.** None. Several such machines still take one attempt each: saturated cores also make leases lapse, and one attempt must not evict most of a cluster for that.

**Test.** `LeaseScenarioTest.evictsAMachineThatReachesOnlyTheLeaderInOneAttempt`, which took 6.6 s without the fix, and `keepsTheWorkersOfAMachineThatHaveALease`.

**Rerun.** `machine_without_followers.py` passed.
