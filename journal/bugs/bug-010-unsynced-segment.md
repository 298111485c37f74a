# Bug 10: A segment that is closed between two flushes has no synced directory entry

[The consensus entry](../consensus.md) suspected it. **It was not reproduced, and Ratis 3.3.1 has no such path.**

`SegmentedRaftLogWorker.shouldFlush` flushes whenever the next task is not a write. So each segment is flushed before the task that closes it, and each flush first calls `RatisStateMachine.flush`, which forces the directory.

`FollowerAppendTest.forcesTheDirectoryForEachSegmentThatOneAppendFills` sends one append that fills over five segments to a real follower, and counts one directory sync for each. It guards an upgrade of Ratis.
