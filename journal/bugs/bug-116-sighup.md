# Bug 116: a node exited on SIGHUP

**Found by** the work in query-isolation.md.

**Symptom.** Workers exited when the shell that had started them ended.

**Cause.** The JVM treats SIGHUP as SIGTERM. Only local clusters used `nohup`.

**Fix.** The launcher ignores SIGHUP for workers and coordinators, which the JVM inherits.

**Cost.** Closing its terminal no longer stops a node.

**Test.** `LauncherSignalTest`.
