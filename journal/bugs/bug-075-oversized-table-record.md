# Bug 75: A table kept the old row after an oversized record

Found by an independent tester (a model). Events saw the replaced row after an update of over 16 MiB or 10,000 headers.

**Cause.** The reader passed on the invalid record without its key.

**Fix.** It keeps a key of up to 64 KiB, so the row becomes invalid.

**Cost.** None known.

**Test.** `RecordSizeLimitTest.keepsTheKeyOfARejectedRecord`.

**Rerun.** Both cases pass on real processes.
