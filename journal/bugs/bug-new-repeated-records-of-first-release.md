# Bug: a record that 4909ef5 had stored twice was replayed twice

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a restore under that release and an upgrade, `replay --all` applied both copies.

**Cause:** That release did not record which records a restore superseded.

**Fix:** A replay applies equal records of 4909ef5 with one origin once.

**Cost and limits:** Two commands that each select one copy still apply both.

**Test:** `RejectedRecordStoreTest`. The tester's case passed on real processes, in one run.
