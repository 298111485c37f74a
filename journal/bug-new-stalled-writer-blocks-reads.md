# Bug: a writer that hung inside a write delayed the reads of other keys

**Found by** an independent tester (a model), in [the fix for a preempted writer](bug-new-preempted-writer-refuses-read.md). Other keys of the worker waited for up to 5.15 s, and status blamed the view.

**Cause.** Each read of the stalled key group waited for 500 ms, and a connection's replies are in order.

**Fix.** The lock remembers a write section that has outlasted that timeout. Later reads are refused at once until it ends.

**Cost.** Eight bytes per key group, and one comparison after a failed attempt.

**Test.** `KeyReaderTest.waitsOnlyOnceForEachStalledWriteSection` failed without the fix.
