# Bug 81: Output was published again after the progress topic was deleted

Found by the authors of docs/connectors.md (models). With a real broker, a new publisher repeated a committed checkpoint.

**Cause.** The topic was the only record of a commit that the log lacked, and no record meant "nothing published".

**First fix, removed.** Each transaction also committed the ID as a consumer group's offset. That copy expired, needed more permissions, and stopped the sink while consumer groups were unavailable.

**Fix.** A publisher creates the progress record before its first publication, and the leader logs the start of each one. If the record of a started publication is missing, the sink waits, and status names the record that the operator must produce. Otherwise it continues by itself. Manifests, and before them a marker, show which sinks have progress, so a restore without the log refuses in the same way.

**Cost.** One log entry and one metadata request for each publication. A sink's first publication needs a write to the store.

Release 0.2.0 logged no start: see [its unlogged commit](bug-new-unlogged-commit-at-upgrade.md).

**Test.** `SinkProgressTest`, and in `KafkaSinkIT`, with a real broker, `repeatsNoCheckpointUntilAnOperatorRestoresTheDeletedProgress`, `recordsItsProgressBeforeEachPublicationThatLacksIt` and `publishesWhileConsumerGroupsAreUnavailable`.

**Rerun.** On real processes, a sink continued by itself after a deletion. After another with a lost log, the restore was refused, the remedy worked, and each record appeared once.
