# Bug 57: one current record made the rest of a paused backfill late

Found by an independent tester (a model). After one current scan and a pause of 30 s, 400 of 800 scans were rejected.

**Cause.** A jump was trusted after 20 s without contradiction, and a paused backfill contradicts nothing.

**Fix.** An event that jumps from older times to the present counts only once most of the partition's events were current in two earlier periods of half the jump delay. Silence no longer suffices. The first version applied to every such jump, and 3 of 400 simulated seeds then never fired their last timers after a rollback, so the jump must now exceed 2 minutes. A jump to another past time is still indistinguishable from a gap.

**Cost.** After a gap, the watermark follows dense live input after about 40 s instead of 20 s. A single current event no longer closes a backfill's last windows.

**Test.** `SplitWatermarkTest.ignoresOneCurrentRecordInALongPauseOfABackfill`.

**On real processes.** `current_record_in_paused_backfill.py` passed.
