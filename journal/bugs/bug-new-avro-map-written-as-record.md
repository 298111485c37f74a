# Bug: a map was written in a union's record branch

**Found by** a tester (a model), by reading. It was shown in a unit test, and not run on real processes.

**Symptom.** In a union of a record and a map, an empty `Map` was written as the record with its defaults.

**Cause.** `AvroWriter.rankBranch` ranked both branches equally, so the first that could hold the value won.

**Fix.** A map prefers the map branch, and a record a record branch.

**Cost.** Such a sink writes another branch than before.

**Test.** `AvroFormatsTest.writesAMapAndARecordInTheirOwnBranches` fails without the fix.
