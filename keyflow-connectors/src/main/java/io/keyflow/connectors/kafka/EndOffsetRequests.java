package io.keyflow.connectors.kafka;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Updates the high watermarks of partitions that fetch nothing while their batches are queued. */
final class EndOffsetRequests {
  private EndOffsetRequests() {}

  static ListOffsetsRequest.Builder createRequest(Collection<PartitionState> partitions) {
    var topic = new ListOffsetsRequestData.ListOffsetsTopic();
    for (PartitionState partition : partitions) {
      topic
          .setName(partition.getPartition().topic())
          .partitions()
          .add(
              new ListOffsetsRequestData.ListOffsetsPartition()
                  .setPartitionIndex(partition.getPartition().partition())
                  .setCurrentLeaderEpoch(
                      partition
                          .getReplicas()
                          .getLeaderEpoch()
                          .orElse(ListOffsetsResponse.UNKNOWN_EPOCH))
                  .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
    }
    // The other isolation level returns the last stable offset.
    return ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
        .setTargetTimes(List.of(topic));
  }

  /** Leaves an error, or a log that has become shorter, for the next fetch to diagnose. */
  static void applyResponse(
      ListOffsetsResponse response, Map<Integer, PartitionState> partitions, long sendNanos) {
    for (var topic : response.topics()) {
      for (var result : topic.partitions()) {
        PartitionState partition = partitions.get(result.partitionIndex());
        if (partition != null
            && result.errorCode() == Errors.NONE.code()
            && partition.getValidation() == PartitionState.Validation.COMPLETE
            && result.offset() >= partition.getHighWatermark()) {
          partition.recordHighWatermark(result.offset(), sendNanos);
          partition.getHealth().recordReply();
        }
      }
    }
  }
}
