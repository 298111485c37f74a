# Bug: Binding a source to a removed source's topic was accepted

Found by an independent tester (a model). The upgrade succeeded, and status then reported `SOURCE_DATA_LOST`.

**Cause.** A position that moved in from another source counted as a continuation.

**Fix.** Only a source's own positions do, so the upgrade is refused with its remedy.

**Cost.** None known.

**Test.** `SplitMatchTest.reportsASourceThatIsBoundToTheDataOfARemovedSource`.

**Rerun.** The case passes on real processes.
