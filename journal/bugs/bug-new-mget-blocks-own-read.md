# Bug: concurrent `MGET`s of large values wait for their own reservations

- **Found by:** an independent tester (a model), in the fix of bug 122.
- **Symptom:** 16 clients each read a value of 20 KB and two of 1.5 MB with one `MGET`. Only 32 and 21 of 160 replies were complete; the others were `-TRYAGAIN`.
- **Cause:** Twelve reservations filled the large lane's reply limit, and each holder's next read waited for that limit.
- **Fix:** `ReadLane` counts reservations apart from unsent results. The read of an `MGET` that holds a reservation waits only for unsent results. Other reads wait for both, as before.
- **Cost:** Results for holders can exceed the limit until their event loop has copied them. They are still bounded by the lane's limit plus the reads in progress, now in addition to the reservations. Not timed.
- **Test:** `MultiKeyReadTest.readsLargeValuesWhileItsReservationFillsReplyLimit`, which fails without the fix.
- **Rerun:** On real processes, 160 of 160 replies were complete, in one run.
