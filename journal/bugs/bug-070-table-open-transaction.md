# Bug 70: An open transaction hid committed table rows

Found by an independent tester (a model). Events missed a committed row, and `source.max-table-lag` did not stop them.

**Cause.** The last stable offset was taken for the end of the table.

**Fix.** A refresh scans from there to the high watermark, and waits for the last batch that is a marker or not transactional. Status names a refresh that stalls for 3 s. The first version waited for the high watermark itself; a tester showed that this delayed each recovery until the commit of a sole writer.

**Cost.** A recovery waits for an open transaction that has committed rows behind it, or over 16 MiB in a partition. Each refresh reads an open transaction again.

**Test.** `DataflowTableTest.firstEventWaitsForACommittedRowBehindAnOpenTransaction`, `KafkaSourceIT.writtenEndIncludesAnOpenTransactionOnlyIfACommittedRecordFollowsIt`.

**Rerun.** The case passes on real processes.
