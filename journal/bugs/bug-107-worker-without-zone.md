# Bug 107: two workers of one machine backed up each other

**Found by** an independent tester (a model), on real processes.

**Symptom.** If only one of them had a zone, the loss of the machine needed the store.

**Cause.** Placement compared zones before machines.

**Fix.** The owner's machine is the last choice, whatever the zones are. Status counts such a backup only if the job has no other machine.

**Cost.** `keyflow wait` does not pass while another machine lacks room for a backup.

**Test.** `BackupPlannerTest.avoidsTheOwnMachineIfOnlyOneOfItsWorkersHasAZone` and `ColocatedBackupTest`.

**Rerun.** A recovery from backups.
