# Bug 67: A rotation counted a file twice

Found by an independent tester (a model). The second copy and truncation, a rename before the next durable checkpoint, a copy that stayed for 10 s, and a link each doubled counts.

**Cause.** A copy was only delayed for 10 s, by its name, and renames were compared only with durable positions.

**Fix.** `ContentMatch` compares all files of one first line with the latest checkpointed positions, greatest offset first. A file that equals another, or is its start, waits with a reason until they differ. Two discoveries must find a file new, with a checkpoint between them if a position matches it. Links to listed files are ignored.

**Cost.** A file with only the common header stays unread, with a wait reason, until it grows. The leader reads a staying copy at each discovery. It caused [a regression](bug-new-edit-with-backup.md).

**Test.** `FileRotationTest`, `RebindingIT.fileThatIsRenamedBeforeItsFirstDurablePositionIsReadOnce`.

**Rerun.** Both scripts and the case with a link pass. The first version failed the rename case: it waited for a checkpoint that an idle job does not take, so the leader now requests one.
