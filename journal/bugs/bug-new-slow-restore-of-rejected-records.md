# Bug: a savepoint with 8 million rejected records did not serve within 100 s

**Found by:** A tester (a model), on real processes.

**Symptom:** The restore exceeded that time on an overloaded machine.

**Cause:** It parsed and hashed each record twice, and serialized it again.

**Fix:** With no records to compare them with, it copies the lines as they are.

**Cost and limits:** None. A cluster that has superseded records still parses them.

**Test:** `RestoredRecordsTest.newClusterCopiesASavepointsRecordsWithoutParsingThem` has a record whose parsing throws, and expects its exact bytes. It failed with the comparison enabled again. In one run each of the tester's case, on a shared machine, the time from the election to the attempt fell from 49.8 s to 3.6 s.
