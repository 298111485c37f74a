# Bug new: A header of six lines made files look like edited copies

Found by an independent tester (a model). One short file blocked all later ones. It was never released.

**Cause.** The header was most lines of the short file.

**Fix.** Files that share only their first lines, up to 17, and then both have others are unrelated.

**Cost.** An edit of only the last lines of so short a file is found only by its backup's name.

**Test.** `FileRotationTest.readsFilesThatShareOnlyAHeaderOfSeveralLines`, which failed without the fix.

**Rerun.** The case passes on real processes.

**A second tester (a model).** Headers with a timestamp still blocked files. Up to 16 shared lines must now be over half of both files. `readsALongFileAfterARotatedOneThatHasOnlyADatedHeader` failed before, and both cases pass. Two short files with such a header still wait.
