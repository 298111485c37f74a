package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SinkProgressTest {
  private static final String TOPIC_NAME = "output" + SinkProgress.TOPIC_SUFFIX;

  private final FakePartition deposedLog = new FakePartition(0);
  @AutoClose private final FakeBroker broker = new FakeBroker(this::handleRequest);

  private final AtomicLong minFetchOffset = new AtomicLong(Long.MAX_VALUE);
  private volatile boolean hasTopic = true;
  private volatile Predicate<CreatableTopic> policy = _ -> true;
  private volatile @Nullable CreatableTopic createdTopic;

  SinkProgressTest() throws IOException {}

  @Test
  void readsBeyondTheEndOffsetOfADeposedLeader() throws IOException {
    var progress =
        new SinkProgress(
            "output",
            "sink",
            Map.of("bootstrap.servers", broker.getHost() + ":" + broker.getPort()));
    var presentLeader =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    presentLeader.initTransactions();
    var _ = presentLeader.send(progress.createRecord(1));
    var _ = presentLeader.send(progress.createRecord(2));
    appendRecord("sink", "1");

    assertThat(progress.readLastPublishedId(presentLeader, 1)).hasValue(2);
  }

  @Test
  void createsItsTopicWithinABrokersPolicy() throws IOException {
    hasTopic = false;
    policy = topic -> topic.configs().size() == 1 && topic.numPartitions() != 1;
    appendRecord("fence", "sink");

    assertThat(readProgress()).isEmpty();
    assertThat(requireNonNull(createdTopic).configs())
        .map(setting -> setting.name() + "=" + setting.value())
        .containsExactly("cleanup.policy=compact");
  }

  @Test
  void namesTheRequiredSettingIfThePolicyRefusesEveryTopic() {
    hasTopic = false;
    policy = _ -> false;

    assertThatIOException()
        .isThrownBy(this::readProgress)
        .withMessageContainingAll(TOPIC_NAME, "not permitted", "cleanup.policy=compact");
  }

  @Test
  void readsOnlyTheEndOfALongTopic() throws IOException {
    for (int checkpointId = 1; checkpointId <= 5000; checkpointId++) {
      appendRecord("sink", Integer.toString(checkpointId));
    }
    appendRecord("fence", "sink");

    assertThat(readProgress()).hasValue(5000);
    assertThat(minFetchOffset).hasValueGreaterThan(4000);
  }

  /** Requires that the log ends with the fence. */
  private OptionalLong readProgress() throws IOException {
    var progress =
        new SinkProgress(
            "output",
            "sink",
            Map.of("bootstrap.servers", broker.getHost() + ":" + broker.getPort()));
    var producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
    for (long offset = 1; offset < deposedLog.getEndOffset(); offset++) {
      var _ = producer.send(progress.createRecord(offset));
    }
    return progress.readLastPublishedId(producer, 1);
  }

  private CreateTopicsResponseData createTopic(CreateTopicsRequestData request) {
    CreatableTopic topic = request.topics().iterator().next();
    var result =
        new CreateTopicsResponseData.CreatableTopicResult()
            .setName(TOPIC_NAME)
            .setReplicationFactor((short) 1);
    if (!policy.test(topic)) {
      result.setErrorCode(Errors.POLICY_VIOLATION.code()).setErrorMessage("not permitted");
    } else if (!request.validateOnly()) {
      createdTopic = topic;
      hasTopic = true;
    }
    var response = new CreateTopicsResponseData();
    response.topics().add(result);
    return response;
  }

  private void appendRecord(String key, String value) {
    deposedLog.appendRecord(new SimpleRecord(key.getBytes(UTF_8), value.getBytes(UTF_8)));
  }

  private ApiMessage handleRequest(AbstractRequest request) {
    return switch (request) {
      case FetchRequest fetch -> readLog(fetch.data().topics().getFirst().partitions().getFirst());
      case CreateTopicsRequest create -> createTopic(create.data());
      case MetadataRequest _ -> createMetadata();
      case ListOffsetsRequest list -> {
        boolean isStart =
            list.topics().getFirst().partitions().getFirst().timestamp()
                == ListOffsetsRequest.EARLIEST_TIMESTAMP;
        var offset =
            new ListOffsetsPartitionResponse().setOffset(isStart ? 0 : deposedLog.getEndOffset());
        yield new ListOffsetsResponseData()
            .setTopics(
                List.of(
                    new ListOffsetsTopicResponse()
                        .setName(TOPIC_NAME)
                        .setPartitions(List.of(offset))));
      }
      case DescribeConfigsRequest _ -> {
        var policy =
            new DescribeConfigsResourceResult()
                .setName("cleanup.policy")
                .setValue("compact")
                .setConfigSource((byte) 1);
        yield new DescribeConfigsResponseData()
            .setResults(
                List.of(
                    new DescribeConfigsResult()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(TOPIC_NAME)
                        .setConfigs(List.of(policy))));
      }
      default -> {
        var response = new ApiVersionsResponseData();
        Stream.of(
                ApiKeys.API_VERSIONS,
                ApiKeys.METADATA,
                ApiKeys.FETCH,
                ApiKeys.CREATE_TOPICS,
                ApiKeys.LIST_OFFSETS,
                ApiKeys.DESCRIBE_CONFIGS)
            .forEach(key -> response.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
        yield response;
      }
    };
  }

  /** The broker catches up once a client asks for more than it has. */
  private FetchResponseData readLog(FetchPartition fetch) {
    minFetchOffset.accumulateAndGet(fetch.fetchOffset(), Math::min);
    if (fetch.fetchOffset() == 1 && deposedLog.getEndOffset() == 1) {
      appendRecord("sink", "2");
      appendRecord("fence", "sink");
    }
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchResponseData.FetchableTopicResponse()
                    .setTopic(TOPIC_NAME)
                    .setPartitions(List.of(deposedLog.readLog(0, fetch)))));
  }

  private MetadataResponseData createMetadata() {
    var metadata = new MetadataResponseData().setControllerId(0);
    metadata
        .brokers()
        .add(
            new MetadataResponseData.MetadataResponseBroker()
                .setHost(broker.getHost())
                .setPort(broker.getPort()));
    if (!hasTopic) {
      return metadata;
    }
    metadata
        .topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName(TOPIC_NAME)
                .setPartitions(
                    List.of(
                        new MetadataResponseData.MetadataResponsePartition().setLeaderEpoch(0))));
    return metadata;
  }
}
