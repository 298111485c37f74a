package io.keyflow.tests.connectors;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes to a topic, and changes it as a Kafka administrator or retention would. */
public final class TopicEditor implements AutoCloseable {
  private final String bootstrapServers;
  private final String topic;
  private final Admin admin;

  public TopicEditor(String bootstrapServers, String topic) {
    this.bootstrapServers = bootstrapServers;
    this.topic = topic;
    this.admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers));
  }

  public KafkaProducer<String, String> createProducer(Map<String, String> extraProperties) {
    Map<String, Object> properties = new HashMap<>(extraProperties);
    properties.put("bootstrap.servers", bootstrapServers);
    // If a new partition refuses the first batch and accepts the second, the first never succeeds.
    properties.put("max.in.flight.requests.per.connection", "1");
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  public void appendValues(int partition, List<String> values) throws Exception {
    try (var producer = createProducer(Map.of("compression.type", "lz4"))) {
      var results =
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)))
              .toList();
      for (var result : results) {
        result.get();
      }
    }
  }

  public void deleteRecordsBefore(int partition, long offset) throws Exception {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  public void increasePartitionCount(int partitionCount) throws Exception {
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount))).all().get();
  }

  /** Reassigns a partition, and waits until exactly {@code brokerIds} are in sync. */
  public void moveReplicas(int partition, List<Integer> brokerIds) {
    var reassignment =
        Map.of(
            new TopicPartition(topic, partition),
            Optional.of(new NewPartitionReassignment(brokerIds)));
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions() // A broker that has just started may not be registered yet.
        .until(
            () -> {
              admin.alterPartitionReassignments(reassignment).all().get();
              var description = admin.describeTopics(List.of(topic)).allTopicNames().get();
              return description.get(topic).partitions().get(partition).isr().stream()
                  .map(Node::id)
                  .sorted()
                  .toList()
                  .equals(brokerIds);
            });
  }

  public void recreateTopic(int partitionCount) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
  }

  public void setMaxMessageBytes(int sizeBytes) throws Exception {
    var change =
        new AlterConfigOp(
            new ConfigEntry("max.message.bytes", Integer.toString(sizeBytes)),
            AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
  }

  /** Returns -1 if the group has no offset for the partition. */
  public long fetchCommittedOffset(String groupId, int partition) throws Exception {
    OffsetAndMetadata committed =
        admin
            .listConsumerGroupOffsets(groupId)
            .partitionsToOffsetAndMetadata()
            .get()
            .get(new TopicPartition(topic, partition));
    return committed == null ? -1 : committed.offset();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
