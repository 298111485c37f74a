# Bug 125: the dashboard shows unknown figures as current

- **Found by:** an independent tester (a model).
- **Symptom:** Rates of 0 after a failover, lags of 0 during a pause of Kafka, falling key counts and no held keys after the loss of workers, an undimmed page beside a paused leader, and a healthy worker as the slowest.
- **Cause:** The status has 0 for a figure without a sample, and did not say so. The page dimmed only after a request had timed out.
- **Fix:** Each worker of the status has `statistics_current`. Without it for every owner, totals, rates and the slowest worker are "unknown", the last with the name of the silent worker. Suspected workers are counted apart. A panel is dimmed once its request has taken 1 s.
- **Cost:** One more field for each worker. "Slowest" still means the elapsed time per record, so a starved worker that keeps reporting is named only if that time is the highest.
- **Test:** "shows figures as unknown while an owner has no current sample" and "dims its figures before a request to a silent leader times out" in `dashboard.test.js`. They replace the status response; the original faults were not repeated.
- **Control:** Its browser tests fail with the scripts of 0.2.0's page.
