# Bug: a drain just after a start left a key group without its backup

**Found by:** the random simulation with seed 4213902, as `checkpoint-lowers-protection`. The race was not reproduced on real processes.

**Symptom:** Checkpoint 75 lowered the protection of key group 2 from `MACHINE` to `NONE`, which violates M7.

**Cause:** `BackupTransition` required a replacement only for the leaving holders that the replicated checkpoint listed when the handoff's backups were placed.
The drain began while the leaving holder was still being seeded. The next checkpoint listed it, its replacement was slower, and the handoff committed without that.

**Fix:** Whenever it updates an owner's plan, `BackupPlanSender` also requires the unlisted replacements of every leaving holder in that plan.

**Test:** `EarlierBackupPlanTest.drainWaitsForTheReplacementOfAHolderThatIsSeededDuringThePreparation` fails without the fix. The seed passes.

**Cost:** Such a drain waits for those copies, as any other does: until their holder fails, or for 15 s without progress.
