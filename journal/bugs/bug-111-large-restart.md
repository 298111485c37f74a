# Bug 111: large restarts exceed their limit (not confirmed on a fleet)

- **Found by** the fleet runs of [restart](../restart.md) and [fleet-0.2.0](../fleet-0.2.0.md).
- **Repeated** once with `keyflow bench --profile smoke --workers 40 --fault pause-worker,kill-worker,restart-all` on 16 cores of a busy machine.
  The restart took 42.4 s. The processes started over 16 s and the leader was elected after 26.7 s, so 43 cold JVMs on those cores explain most of it. That says little about a fleet.
  The pause and the kill took 1.35 and 0.29 s, with one attempt each, and no rollback was needless.
- **No timer was found** in two more restarts, of 8 workers on 4 cores of a busy machine. They served after 65 and 57 s, and the cores had no idle time.
- **Test.** `LargeRestartScenarioTest` repeats the fleet's history in the simulation: 200 workers are configured, 32 are lost, and then all nodes restart. The 168 serve after 2.4 s, in one attempt.
  So the protocol's waits are not the cause. The fleet's wait of 9.9 s for lost workers was [already removed](../restart.md).
- **What remains.** The fleet's other 32 s were an election on a machine with stolen CPU time, 5.5 GB at the store's limit, and the replay. The simulation has none of these costs, and no fix was made for them.
- **Fixed** by [the disk cache](../disk-cache.md). Until then, `OverloadScenarioTest.servesWithinTheLimitAfterARestartFromASaturatedStore` gives four simulated workers about those costs, and serves after over 30 s. It shows that the phases add up, because no key is served before the last restore and the replay. It does not show the store's limit itself.
  Longer election timeouts [did not shorten a restart](bug-new-saturated-cores.md) on saturated cores.
