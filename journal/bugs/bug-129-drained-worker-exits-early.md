# Bug 129: stock clients get errors when a drained worker exits

- **Found by:** the measurements of [stock-clients.md](../stock-clients.md).
- **Symptom:** Lettuce and Jedis reported connection errors after a drain, until their documented settings were changed.
- **Cause:** The worker closed its connections as soon as it owned nothing, before clients had been redirected.
- **Fix:** After a drain by SIGTERM, a worker that has ever had a query keeps redirecting until an interval of 1 s has none, for at most 5 s. A client that does not read from it in that time still finds a closed connection, which no finite wait prevents, so the documented retries stay.
- **Cost:** Such a worker exits 1 to 5 s later.
- **Test:** `DrainedNodeTest`. It fails if the wait is removed. It does not cover the worker's call of that wait.
- **Rerun:** On real processes, a raw connection that kept reading got `-MOVED` for 6 s before its close. The stock clients were not run with their earlier settings.
