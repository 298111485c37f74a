# Bug 20: the initial savepoint was imported twice

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A leader whose read of the savepoint was slow, and that was elected again, imported it over the running job. 20 output records appeared twice.

**Cause:** The restore belonged to the process, and nothing checked its premises again.

**Fix:** A restore changes nothing if an election or a first checkpoint has come between its start and its import. The leader checks that before it stops the job. This also covers `restore --checkpoint`, whose pin ends with the term.

**Cost and limits:** An operator repeats such a restore.

**Test:** `RestoreOwnershipTest`. The tester's case passed on real processes, in one run.
