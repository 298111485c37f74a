# Bug 128: `/v1/locations` reports the ownership epoch as `attempt`

- **Found by:** an independent tester (a model).
- **Symptom:** After a drain, `attempt` was 2 there and 1 in answers.
- **Cause:** The table has only its epoch, which a handoff raises.
- **Fix:** Workers and coordinators publish the table together with its attempt (`AttemptLocations`). The epoch is the new field `ownership_epoch`.
- **Cost:** A client that ordered tables by `attempt` must use `ownership_epoch`.
- **Test:** `HttpServerTest.reportsAttemptAndEpochOfLocationsSeparately`. It fails if the route reports the epoch again.
- **Rerun:** The case passes on real processes.
