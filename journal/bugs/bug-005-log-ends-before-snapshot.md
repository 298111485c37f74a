# Bug 5: A log that ends before its snapshot never catches up

An independent tester (a model) found it, with a SIGKILL during a snapshot's installation and with one inverted bit. The coordinator stayed unready with `gap between entries`.

**Cause.** At a start, Ratis purges only closed segments, and then cannot append to the open one.

**Fix.** `LogRecovery` deletes a log that ends before the snapshot or contradicts its last entry, as the installation would have. A restart repairs a coordinator that is stuck. There is no further cost.

**Test.** `LogRecoveryTest.catchesUpWithALogThatEndsBeforeItsSnapshot` fails on 0.2.0. Both of the tester's cases pass.
