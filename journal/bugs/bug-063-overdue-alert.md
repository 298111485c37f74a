# Bug 63: `OverdueParcelAlertJob` raised false alerts after `hours` was lowered

Found by an independent tester (a model). 20 of 40 alerts named a scan that was followed in time.

**Cause.** The later scan had the earlier deadline, and was removed before the older scan's timer looked for it.

**Fix.** A scan's timer also removes the older scans that are still waiting, all of which it follows in time.

**Cost.** None.

**Test.** `ExampleJobsTest.raisesNoAlertForAFollowedScanAfterHoursAreLowered`.

**On real processes.** `overdue_alert_after_lower_limit.py` passed.
