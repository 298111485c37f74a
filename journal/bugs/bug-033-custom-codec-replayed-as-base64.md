# Bug 33: a custom codec's event was replayed as Base64

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a timeout, `set-aside` and `replay`, the state had the Base64 text.

**Cause:** After a timeout the event was rendered without the job's codec, and the replay parsed that with it.

**Fix:** A stage's rejected event is stored and replayed in its binary form. The record also has its schema, and the JSON is for reading. A record of 0.2.0 whose cause is a timeout is decoded from Base64; no test covers that path.

**Cost and limits:** Stored and dead-letter records of stage events are larger by the payload and the schema.

**Test:** `RejectedRecordReplayTest`. The tester's case passed on real processes, in one run of each of its 2 variants.
