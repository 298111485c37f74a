# Bug: a writer that hung inside a write delayed the reads of other keys

**Found by** an independent tester (a model), in [the fix for a preempted writer](bug-new-preempted-writer-refuses-read.md). Other keys of the worker waited for up to 5.15 s, and status blamed the view.

**Cause.** Each read of the stalled key group waited for 500 ms, and a connection's replies are in order.

**Fix.** The lock remembers a write section that has outlasted that timeout. Later reads are refused at once until it ends.

**Cost.** Eight bytes per key group, and one comparison after a failed attempt.

**Test.** `KeyReaderTest.waitsOnlyOnceForEachStalledWriteSection` failed without the fix.

**Rerun.** In one fault on real processes, other keys waited for at most 0.46 s, and 4.67 s without the fix. Status still reported `SLOW_VIEW`. The script then failed before its second fault, because its chosen worker owned no key.
