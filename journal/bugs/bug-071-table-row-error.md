# Bug 71: One table row ended every worker

Found by an independent tester (a model). A `StackOverflowError` in a row's constructor stopped all workers, at every start.

**Cause.** The loader caught only exceptions.

**Fix.** An error of a decoder makes the row invalid. An `OutOfMemoryError` is retried unless the heap stays full.

**Cost.** None known.

**Test.** `DataflowTableTest.rowWhoseDecoderThrowsAnErrorIsInvalid`.

**Rerun.** The case passes on real processes.
