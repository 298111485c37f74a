# Bug 60: a held source record was missing from answers and applied out of order

Found by an independent tester (a model). A record that failed for 16 s was applied after the next one of its key, and `lag_ms` did not show its absence.

**Cause.** By default, a failing record was held after 10 s so that its partition could continue.

**Fix.** `source.max-held-size` is 0B by default, so the record blocks its partition, order holds and `lag_ms` grows. Tests of holding now set the former default.

**Cost.** One record that always fails stops its partition until the job is fixed or the record is set aside.

**Test.** `DataflowSourceFailureTest.blocksThePartitionOfAFailingRecordByDefault`, and with real processes `RecordRepairIT.blocksThePartitionOfAFailingSourceRecordByDefault`. With the former default of 2MiB, that test failed in its wait for the status.

**On real processes.** `held_source_record_is_stale_and_reordered.py` passed.
