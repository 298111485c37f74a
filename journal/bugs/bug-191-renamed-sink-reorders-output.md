# Bug 191: a renamed sink's new output overtook its old output

**Found by** an independent tester (a model), on real processes.

**Symptom.** A sink was behind when a deployment renamed it, on the same topic. Each of 100 keys then had the counts 1, 3, 2.

**Cause.** The leader publishes each sink name by itself, and nothing ordered two names with one URI.

**Fix.** Before a sink publishes its first checkpoint of an attempt, `SinkPredecessors` lists what other sinks still have to publish from earlier attempts. The sink waits if an earlier job bound one of them to its URI, and status names that sink.
A job changes only with an attempt, so this reads one manifest for each such attempt, and none while no sink is behind. A sink waits only for earlier checkpoints, so swapped sinks cannot wait for each other. The rule needs no new field, and holds on every leader.

**Cost.** The renamed sink is blocked as long as its former name is, as it would be without the rename. It polls once a second. Sinks of a job's own connectors have no URI, and are not ordered.

**Test.** `SinkPredecessorsTest`: the rename and the swap fail without the fix.
