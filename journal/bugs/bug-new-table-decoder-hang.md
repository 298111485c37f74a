# Bug new: A table's decoder that did not return stopped the job

Found by the author of the fix of bug 71 (a model). Input paused, and status did not name the table.

**Cause.** Nothing supervised the table's thread.

**Fix.** After `worker.function-timeout`, a new thread takes over with a new reader and new decoders. The row counts as not decodable yet, and gets the result of the old call if that returns. Any other blocked step is named in status.

**Cost.** Two small objects for each decoded key and value of a table. Up to four abandoned threads for each table, which may occupy cores. They are not interrupted, so a merely slow decoder still succeeds.

**Test.** `DataflowTableTest.namesATableWhoseLoaderThreadIsBlocked`, and `TableDecoderTimeoutTest` on real threads. With the body of `ReferenceTables.superviseThreads` removed, which undoes the fix, the latter fails at its timeout of 60 s. The first could never have passed before, because it compared with text whose quotes were escaped.

**Rerun.** On real processes, another key's events continued while a decoder never returned.
