# Bug 14: a replaced cluster kept answering

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 30 s after it had reported `STORE_NOT_OWNED`, a cluster that was taken over still applied input and answered every key.

**Cause:** No component that starts or stops attempts read the conflict.

**Fix:** A cluster that finds a successor's owner record instead of its own stops its job. It uses an attempt without workers, as `savepoint --stop` does, and starts again if it regains the store. A record of the same cluster ID in another location counts as a successor. An old log or a concurrent claimant stops nothing.

**Cost and limits:** A cluster that cannot reach its store at all still answers: through the store, stopped and cut off look alike.

**Test:** `StoreFaultScenarioTest`, `RestoreOwnershipTest`. The tester's case passed on real processes, in one run.
