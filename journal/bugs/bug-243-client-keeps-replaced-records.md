# Bug 243: after a deployment, the Java client applied the creator of the job's own record

Found by an independent tester (a model), with `client_keeps_records_of_replaced_job.py`: the client returned 5,000 for 5, for the life of its connection.

**Cause.** The client asks for [the job's records](bug-new-creator-changes-value.md) once for each connection. A deployment, or a restarted worker's load of the deployed job, changes that list.

**Fix.** A worker closes each connection whose reply is outdated, when its job changes and before it answers a waiting read. This also repairs released clients. Asking again in each new attempt would have added a round trip to every recovery.

- **Cost.** One reconnection after a deployment that adds such a record.
- **Test.** `RespServerTest.closesOnlyAConnectionWhoseListOfRecordsIsOutdated`.
