# Bug 55: an updated window went to the wrong window of the next stage

Found by an independent tester (a model). Three corrections of sliding windows all went to one window of the next stage.

**Cause.** They had the late event's timestamp instead of their window's.

**Fix.** Every result of a window has its last millisecond as the timestamp.

**Cost.** A correction is now always late for the next stage, whose late policy decides.

**Test.** `TimeSemanticsTest.emitsAnUpdatedWindowWithItsOwnTimestamp`.

**On real processes.** `reemitted_window_changes_window.py` passed.
