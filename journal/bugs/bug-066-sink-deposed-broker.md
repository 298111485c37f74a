# Bug 66: The sink published a checkpoint twice

Found by an independent tester (a model). A `read_committed` consumer saw 400 records for 300 events after the leader died between its commit and its log entry.

**Cause.** The new leader took the end of the progress topic from a broker that was deposed and still answered.

**Fix.** It first commits a marker to that topic and reads up to the marker. A deposed broker can neither acknowledge nor serve it.

**Cost.** One transaction for each new publisher. With the deposed broker as the only bootstrap server, the sink published nothing in 8 starts of 20 s, until that broker rejoined.

**Test.** `SinkProgressTest`.

**Rerun.** 300 records for 300 events.
