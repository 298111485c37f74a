# Bug: a task that hung inside a write refused a key group for 6 s, and status blamed the view

**Found by** a tester (a model), on real processes, in six of six faults.

**Symptom.** A debugger suspended a task inside a write. That key group was refused for up to 6.3 s (limit 5 s). The only wait reason was `SLOW_VIEW`, as it was for a starved task.

**Cause.** The key group's `SequenceLock` is open from the start of the hang, but `HealthMonitor` waited for 5 s and the next statistics. A read's wait for the writer counted as the view's time.

**Fix.** A worker reports `write_stall_millis` if two samples in a row find a stalled task with an open write section, whose thread is suspended or not runnable. The leader then waits for half of `recovery.unhealthy-timeout`.
A thread that lacks a processor, or computes a long write, is runnable and keeps the whole timeout. So does one that is stuck in the kernel, which the JVM also reports as runnable.
The watchdog no longer counts a wait for the writer towards a view's timeout or its wait reason. Such a read still leaves the event loop.

**Cost.** A suspension of 2.5 to 5 s inside a write now causes a rollback. Each copy of state reads one more volatile field, which was not timed.

**Test.** `BlockedWriteEvictionTest`, `StalledViewTest.doesNotAttributeAWaitForTheWriterToTheView` and `BlockedWriteIT` fail without the fix.

**Rerun.** The tester's script on 4 cores: waits of 5.6 to 6.3 s with `SLOW_VIEW` in three faults before the fix, and of 2.7 to 3.7 s without it in four after.
One of those two runs ended after its first fault, because the script found no key of the restarted worker, which had received one key group.
In two faults with a starved task, nobody was evicted, no key waited for over 1 s, and status did not name the view.
