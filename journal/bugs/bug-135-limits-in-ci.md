# Bug 135: CI enforced no limit on real processes

- **Found by** [audit-recovery](../audit-recovery.md).
- **Cause.** `ChaosIT` runs beside five other clusters, so it has an hour of slack. Only the leader's faults checked the attempt number.
- **Fix.** Without slack, `keyflow chaos` reports a rollback for every fault that may refuse at most one key. `AvailabilityLimitsIT` runs ten faults of seven kinds without slack, after all other tests.
  The other kinds have their limits only in the simulation.
- **Cost.** About two minutes of CI.
- **Test.** `AvailabilityLimitTest` for the rule, and that IT.
