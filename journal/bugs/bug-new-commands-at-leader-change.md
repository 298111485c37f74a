# Bug: commands failed at a leader change

**Found by:** A tester (a model) reported the lead, and the test below reproduced it.

**Symptom:** A command printed a raw HTTP 307. `drain` failed when the leader was killed and suggested `--ca-file`. It also ended after 60 s.

**Cause:** `AdminClient` sent each POST once, with a fixed timeout.

**Fix:** A redirected request is sent to the new leader. A drain is repeated until it completes, for up to 10 minutes. The hint appears only if no node has answered.

**Cost and limits:** A blocked drain takes longer to fail.

**Test:** `AdminClientTest`. No test waits for 60 s; a timeout takes the path of a lost connection. It was not run on real processes.
