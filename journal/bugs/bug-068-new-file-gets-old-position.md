# Bug 68: A new file got another file's position

Found by an independent tester (a model). The advised `restore --skip-missing-input` skipped 100 of 120 events of an intact file.

**Cause.** A position moved by the first line alone, and the restore detected a rename by the number of splits.

**Fix.** A position moves only to a file whose content matches its fingerprint. Format v2 adds checksums of prefixes, so that a shorter file can be compared. The restore takes the log's split names, and reads a recreated file from its start.

**Cost.** Up to 82 more bytes for each position. 0.2.0 cannot read a v2 fingerprint; v1 is still read.

**Test.** `FileRotationTest`, `InputPositionsTest`.

**Rerun.** Both scripts pass.
