# Bug new: a blocked drain kept new partitions unread

**Found by** a review of the code (by a model); a test then reproduced it.

**Symptom.** While no worker could take over from a draining one, a new split got no reader.

**Cause.** All pending moves shared one plan.

**Fix.** If that plan is impossible, the splits move among the present owners.

**Cost.** None.

**Test.** `DrainScenarioTest.readsANewSplitWhileNoWorkerCanTakeOverFromADrainingOne`.
