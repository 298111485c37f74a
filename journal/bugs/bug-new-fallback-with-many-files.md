# Bug new: A fallback with thousands of files refused all keys for 13 to 27 s

**Found by** a tester (a model), in three runs with 9,000 files that had each grown since the durable checkpoint. The limit is 5 s.

**Cause.** A poll ended after one file. The source task visits every split after each poll, and seeks again whenever one has finished its replay. So the time grew with the square of the file count.

**Fix.** `JsonLinesReader` continues a poll with the following files while they have records, up to 64 files and 128 KiB. The work is still quadratic, with a 64th of the polls.

**Cost.** A poll can open one more file that has no new line.

**Test.** `JsonLinesSourceTest.readsSeveralShortFilesInOnePollWithinItsLimits` fails without the fix.

**Rerun.** The tester's case was answered after 1.1 and 0.9 s on 4 cores. More files were not measured.
