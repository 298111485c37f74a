# Bug 254: a restore without the log replaced the deployed job if the last manifest was unreadable

Found by an independent tester (a model), with `way_back_reverts_deployed_job.py`. A savepoint's restore succeeded, ran the job of the nodes' configuration, and published to a former topic.

**Cause.** An unreadable last manifest counted as one without a deployed job.

**Fix.** `RestoredJob` takes the job of the last readable manifest. If the store has a jar that no readable manifest names, a later deployment is possible, and the restore is refused without `--configured-job`.

**What 0.3.1 cannot fix.** On the way back from feature level 2, the restore is that of 0.3.0, which reads no manifest of version 6. A version 5 manifest with the highest ID would mislead every other reader.
So the way back needs the deployed jar, parameters and bindings in the nodes' configuration, as a new cluster does. The procedure now says so. The script passes with `corrupt`, and still fails without it.

- **Cost.** Such a restore can read all retained manifests.
- **Test.** `RestoredJobTest`.
