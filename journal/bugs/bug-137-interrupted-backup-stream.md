# Bug 137: no test needed `interruptedKeyGroups`

- **Found by** a mutation that survived ([simulation](../simulation.md)).
- **Cause.** The field matters only if a key group leaves and returns between two barriers and plans, which no test arranged. The product was right.
- **Test.** `BackupSenderTest.seedsAKeyGroupAgainWhoseChangesWereInterrupted` arranges it, and fails with the mutation.
