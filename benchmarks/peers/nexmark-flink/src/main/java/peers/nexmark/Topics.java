package peers.nexmark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import peers.ProgressCounter;
import peers.nexmark.Event.Bid;

/** The Kafka source and the exactly-once Kafka sink of a query. Both use Jackson's data binding. */
record Topics(
    StreamExecutionEnvironment environment,
    String bootstrapServers,
    String inputTopic,
    String outputTopic) {
  interface RecordKey<T> extends ToLongFunction<T>, Serializable {}

  static final Duration MAX_DISORDER = Duration.ofSeconds(4);

  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  DataStream<Event> readEvents() {
    return readEvents(WatermarkStrategy.noWatermarks());
  }

  DataStream<Event> readTimedEvents() {
    return readTimedEvents(MAX_DISORDER);
  }

  DataStream<Event> readTimedEvents(Duration maxDisorder) {
    return readEvents(
        WatermarkStrategy.<Event>forBoundedOutOfOrderness(maxDisorder)
            .withTimestampAssigner((event, recordTime) -> event.findDateTime()));
  }

  static DataStream<Bid> selectBids(DataStream<Event> events) {
    return events
        .flatMap(
            (Event event, Collector<Bid> output) -> {
              if (event.bid != null) {
                output.collect(event.bid);
              }
            })
        .returns(Bid.class);
  }

  /** {@code key} is null for records without a key. */
  <T> void writeResults(DataStream<T> results, RecordKey<T> key) {
    results.sinkTo(
        KafkaSink.<T>builder()
            .setBootstrapServers(bootstrapServers)
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setTransactionalIdPrefix(outputTopic)
            .setProperty("transaction.timeout.ms", "600000")
            .setProperty("compression.type", "lz4")
            .setProperty("batch.size", "131072")
            .setProperty("linger.ms", "100")
            .setProperty("enable.metrics.push", "false")
            .setProperty("register.producer.metrics", "false")
            .setRecordSerializer(
                new ResultSerializer<>(outputTopic, results.getType().getTypeClass(), key))
            .build());
  }

  private DataStream<Event> readEvents(WatermarkStrategy<Event> watermarks) {
    var source =
        KafkaSource.<Event>builder()
            .setBootstrapServers(bootstrapServers)
            .setTopics(inputTopic)
            .setGroupId(outputTopic)
            .setProperty("enable.metrics.push", "false")
            .setProperty("register.consumer.metrics", "false")
            .setProperty("max.poll.records", "2000")
            .setProperty("receive.buffer.bytes", "-1")
            .setDeserializer(new EventDeserializer())
            .build();
    return environment.fromSource(source, watermarks, "events");
  }

  private static final class EventDeserializer implements KafkaRecordDeserializationSchema<Event> {
    private static final ObjectReader READER = MAPPER.readerFor(Event.class);
    private static final int PROGRESS_STEP = 1000;

    private long eventCount;

    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Event> output)
        throws IOException {
      output.collect(READER.readValue(record.value()));
      if (++eventCount % PROGRESS_STEP == 0) {
        ProgressCounter.APPLIED_SCANS.add(PROGRESS_STEP);
      }
    }

    @Override
    public TypeInformation<Event> getProducedType() {
      return Types.POJO(Event.class);
    }
  }

  private static final class ResultSerializer<T> implements KafkaRecordSerializationSchema<T> {
    private final String topic;
    private final Class<T> type;
    private final RecordKey<T> key;
    private transient ObjectWriter writer;

    ResultSerializer(String topic, Class<T> type, RecordKey<T> key) {
      this.topic = topic;
      this.type = type;
      this.key = key;
    }

    @Override
    public ProducerRecord<byte[], byte[]> serialize(
        T result, KafkaSinkContext context, Long timestamp) {
      if (writer == null) {
        writer = MAPPER.writerFor(type);
      }
      try {
        return new ProducerRecord<>(
            topic,
            key == null
                ? null
                : Long.toString(key.applyAsLong(result)).getBytes(StandardCharsets.UTF_8),
            writer.writeValueAsBytes(result));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
