# Bug new: one poll had unbounded output

**Found by** a review of the code (by a model); a test then reproduced it.

**Symptom.** With a `flatMap` of 5 MB per record, a poll buffered 75 MB, and would grow with its record count.

**Cause.** Credit and the output quota are checked only between polls.

**Fix.** After 16 MiB of output, the remaining records of a poll are read again.

**Cost.** A comparison per record, and a seek per 16 MiB of such output.

**Test.** `DataflowQueueLimitTest.endsAPollWhoseRecordsHaveLargeOutput`.
