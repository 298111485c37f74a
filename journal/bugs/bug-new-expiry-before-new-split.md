# Bug: a key expired although its next event was in time, in a new file

Found by an independent tester (a model). With a TTL of 15 s, a key's second event came after 12 s in a new file, and found no state.

**Cause.** Source time was the minimum over the assigned splits only, and advanced until the new one was discovered and assigned.

**Fix.** The listing of bug 50 also runs for every source before a stage with a TTL, and limits the source time of barriers. A source without any split is listed by all its tasks.

**Cost.** One worker lists such a source twice a second. Nothing expires while a split is unassigned or the source cannot be listed; status says so after 15 s.

**Test.** `DataflowExpiryTest.keepsAKeyWhoseNextEventIsInAPartitionThatIsNotAssignedYet`.

**On real processes.** `ttl_expires_before_new_split.py` passed.
