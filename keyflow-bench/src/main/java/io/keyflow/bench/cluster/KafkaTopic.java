package io.keyflow.bench.cluster;

import static java.util.stream.Collectors.toMap;

import io.keyflow.bench.load.LoadTarget;
import io.keyflow.cli.CommandException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Administers the topic that a load writes to. */
public final class KafkaTopic implements AutoCloseable {
  private final String name;
  private final Admin admin;

  public KafkaTopic(LoadTarget target) {
    name = target.topic();
    admin = Admin.create(new HashMap<String, Object>(target.kafkaProperties()));
  }

  public int getPartitionCount() {
    return awaitResult(admin.describeTopics(List.of(name)).allTopicNames())
        .values()
        .iterator()
        .next()
        .partitions()
        .size();
  }

  public Map<TopicPartition, Long> getEndOffsets() {
    Map<TopicPartition, OffsetSpec> request =
        IntStream.range(0, getPartitionCount())
            .boxed()
            .collect(toMap(index -> new TopicPartition(name, index), _ -> OffsetSpec.latest()));
    return awaitResult(admin.listOffsets(request).all()).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  public void deleteRecordsBefore(Map<TopicPartition, Long> offsets) {
    var _ =
        awaitResult(
            admin
                .deleteRecords(
                    offsets.entrySet().stream()
                        .collect(
                            toMap(
                                Map.Entry::getKey,
                                entry -> RecordsToDelete.beforeOffset(entry.getValue()))))
                .all());
  }

  private <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException exception) {
      throw new CommandException(
          "Cannot access the Kafka topic '%s': %s".formatted(name, exception.getCause()),
          exception);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
