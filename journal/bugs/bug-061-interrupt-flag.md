# Bug 61: a function's interrupt flag stayed set

Found by an independent tester (a model). After one such call, a task occupied a core, other keys failed, and a file source stopped.

**Cause.** The flag was cleared only after a cancelled call.

**Fix.** `CallGuard.endCall` clears it after every call.

**Cost.** One read of the flag for each call.

**Test.** `CallGuardTest.clearsAnInterruptFlagThatTheCallHasSet`.

**On real processes.** `interrupt_flag_spins_task.py` passed. `interrupt_flag_stops_file_source.py` passed.
