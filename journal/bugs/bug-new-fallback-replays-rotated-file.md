# Bug new: A fallback replayed the wrong file after a rotation

**Found by** a tester (a model), in four of four runs. Log files shared a header, the current one had only that line at the durable checkpoint, and it was rotated while the workers were down. Keys were briefly answered as absent. If the new file was shorter, all queries were refused.

**Cause.** A fallback kept only the offset of the checkpoint that it lost. The durable position matched both files and stayed with its name, so the replay's end was applied to the new file.

**Fix.** The position also keeps the lost checkpoint's fingerprint, as `regain_fingerprint`. `ContentMatch` prefers the file that matches both. Workers can start before that discovery, so the reader gets the fingerprint too, and refuses a file that lacks those lines. [A restore](bug-new-rotation-after-restore.md) replaces it.

**Cost.** A fallback reads up to 8 KiB more for each batch of a file, and its positions grow by up to 2 MiB in total. Beyond that, at about 15,000 files that grew since the durable checkpoint, the others have no such fingerprint. An edit of the unsaved lines now stalls a fallback until `keyflow restore`. `ResumePosition` has a third component, and keeps its old constructor.

**Tests.** `IncompleteRotationIT.answersOnlyAfterTheReplayOfARotatedFileThatStartsLikeTheNewOne`, `FileRotationTest.replaysTheRotatedFileAfterAFallbackToItsHeader` and `doesNotReplayAnotherFileIfTheRotatedOneIsDeleted`, and `ReplicationTransitionsTest.keepsTheFurthestFingerprintUntilARestore`.

**Rerun.** The tester's four cases pass on real processes.
