# Bug 193: a new cluster silently took back its savepoint's deployed settings

Found by an independent tester (a model). After a deployment had raised the TTL and rebound a sink, a new cluster ran with the defaults. All keys expired, and output went to the former topic.

**Cause.** A restore runs the cluster's own job, and compared only the schemas.

**Fix.** A cluster with a configured job refuses another cluster's savepoint if its configuration lacks a deployed parameter, or has a class, parameter or binding that a deployment had replaced, or a default binding instead of the deployed one.
`keyflow inspect` prints the deployed values, and `keyflow restore URI --configured-job` accepts the configured ones.

| Option | Result |
|---|---|
| Adopt the savepoint's values | A staging copy would publish to the production topics, and the nodes' configured job would not be the one that runs |
| Refuse every difference | Stops the documented staging copy and the failover to a mirror with other topic names |
| **Refuse values that were replaced** | Chosen. A deployed job keeps their hashes. Without them, as after a deployment by 0.3.0, every difference is refused |

**Cost.** 4 bytes in each manifest for each replaced value, for up to 256 values.

**Not covered.** An import has the job that the command is given, and no deployed settings.

**Test.** `DeployedSettingsRestoreTest` and `DeployedSettingsTest`. On real processes: `new_cluster_ignores_deployed_settings.py`.
