# Bug 247: a staging cluster published to the original's topics

Found by an independent tester (a model), with `staging_copy_publishes_to_original_topic.py`. After the documented `restore --take-over OLD --discard-unpublished-output` on a copy of the store, every output record was twice in the original's topic.

**Cause.** The restore adopted the original's deployed job, whose bindings replace the nodes' `sinks`.

**Fix.** That command is refused, before it changes anything, if the deployed job publishes to a URI that the configured `sinks` lack. The message names both remedies: `--configured-job`, or those URIs in `sinks`.

Binding the deployed job to the configured sinks would need no second command, and was rejected. The same command replaces a cluster whose store has moved and whose unpublished output is damaged.
That cluster's `sinks` can be older than its last deployment, and its output would then silently go to a former topic. The store does not tell the two cases apart.

The script expects its first restore to succeed, so it now stops at the refusal. With `--configured-job`, it passes.

- **Cost.** The procedure has one more option once a job has been deployed.
- **Test.** `RestoredJobTest.stagingClusterIsRefusedUnlessItRunsTheConfiguredJob`.
