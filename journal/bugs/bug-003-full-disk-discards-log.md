# Bug 3: A coordinator that starts on a full disk discards its log

An independent tester (a model) found it: two such starts renamed two intact logs, and the cluster had no leader again.

**Cause.** Every `IOException` but a `FileSystemException` counted as corruption, and Java reports a full disk with a plain one.

**Fix.** An exception from a native method, that is from a system call, fails the start and leaves the log. So does a directory without write permission. Ratis makes the same mistake: `WARN_AND_RETURN` deletes a segment that it cannot open. `LogRecovery` therefore reads the segments first.

**Cost.** A disk with read errors needs an operator, and a start reads the log twice.

**Tests.** `LogRecoveryTest.keepsTheLogsOfMembersThatStartOnFullDisks` and `keepsASegmentThatCannotBeRead` fail on 0.2.0. The tester's case passes.
