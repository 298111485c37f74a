# Bug new: a call abandoned inside a codec continued with its entry's address

**Found by** a review of the code (a model). A unit test shows that the call continued; no crash was observed.

**Cause.** `KeyTransaction` checked for a cancelled call before it encoded a list element, but not afterwards. If the codec returned after another thread had taken over, `PendingCell` read an entry that could have been freed.

**Fix.** The check is repeated after the codec, as it already was for maps.

**Cost.** One volatile read for each encoded state value. Not measured.

**Test.** `FailingCodecTest.callAbandonedInsideCodecDoesNotContinueWithItsEntry`. It was not run on real processes.
