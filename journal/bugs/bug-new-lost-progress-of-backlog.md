# Bug: the remedy for lost progress repeated the rest of a backlog

- **Found by** an independent tester (a model), in the fix of bug 81.
- **How it showed.** A sink published checkpoints 1 to 3 together, and then the log and the progress topic were lost. `restore` named only checkpoint 1. With that value as the progress, the output was 1, 2, 3, 2, 3.
- **Cause.** `RemainingOutput` asked the sink about the oldest unconfirmed checkpoint, although all later ones were unconfirmed too.
- **Fix.** The message names the first and the last, and says that any ID between them is valid. It costs nothing.
- **Test.** `SinkProgressTest.namesEveryCheckpointOfAPublishedBacklog` in the coordinator fails without the fix. The tester's case then gave 1, 2, 3 on real processes, in one run.
