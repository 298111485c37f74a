# Bug 107: two workers of one machine backed up each other

**Found by** an independent tester (a model), on real processes.

**Symptom.** If only one of them had a zone, the loss of the machine needed the store.

**Cause.** Placement compared zones before machines.

**Fix.** The owner's machine is the last choice, whatever the zones are. Status still counts such a last choice as a backup, as it must for a cluster on one machine.

**Cost.** None.

**Test.** `BackupPlannerTest.avoidsTheOwnMachineIfOnlyOneOfItsWorkersHasAZone`.

**Rerun.** A recovery from backups.
