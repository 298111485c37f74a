# Bug 81: Output was published again after the progress topic was deleted

Found by the authors of docs/connectors.md (models). With a real broker, a new publisher repeated a committed checkpoint.

**Cause.** The topic was the only record of a commit that the log lacked.

**Fix.** Each transaction also commits the ID as the offset of a consumer group, which is read if the topic has no record.

**Cost.** Two more requests for each transaction, and a group that lag monitors list. The copy needs Read on the output topic and the group, and expires with Kafka's offset retention. Without those permissions the sink works as before, without this protection. The first version failed without Read on the topic, because the producer treats that refusal as fatal.

**Test.** `KafkaSinkIT.skipsPublishedCheckpointsAfterTheProgressTopicIsDeleted` and `publishesWithoutThePermissionsForTheCopyOfItsProgress`.

**Rerun.** There is no script; the tests use a real broker.
