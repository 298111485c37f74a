# Bug 69: A non-ASCII file name failed every attempt

Found by an independent tester (a model). In the POSIX locale, `montréal.jsonl` made the job restart without end.

**Cause.** The split ID was the path's string, which depends on the locale.

**Fix.** `FileNames` converts through file URIs, which hold the bytes of a name.

**Cost.** None known.

**Test.** `JsonLinesSourceTest.readsAFileWithAnyNameInAnyLocale`.

**Rerun.** The case passes on real processes.
