# Bug: the documented way back published all output again

- **Found by** an independent tester (a model).
- **How it showed.** After the changelog's steps for returning to the old version, the output from before the savepoint was in the topic twice.
- **Cause.** They started an empty cluster, which ran the job from the earliest offsets until `keyflow restore`.
- **Fix.** The steps use `checkpoint.initial-savepoint`.
- **Test.** None, since only the text changed. The tester's control follows the new steps, and passed on real processes.
