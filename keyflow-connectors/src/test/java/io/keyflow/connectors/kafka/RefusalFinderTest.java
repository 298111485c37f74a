package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A broker fails each whole batch that has a refused record, and names none of them. */
class RefusalFinderTest {
  private static final int RECORD_COUNT = 5000;

  private final class BatchFailingProducer extends MockProducer<byte[], byte[]> {
    private final List<Callback> callbacks = new ArrayList<>();
    private boolean hasRefusedRecord;

    @Override
    public synchronized Future<RecordMetadata> send(
        ProducerRecord<byte[], byte[]> record, Callback callback) {
      hasRefusedRecord |= isRefused.test(Long.parseLong(new String(record.value(), UTF_8)));
      callbacks.add(callback);
      return new CompletableFuture<>();
    }

    @Override
    public synchronized void flush() {
      Exception failure = hasRefusedRecord ? error.exception("refused by the broker") : null;
      var metadata = new RecordMetadata(new TopicPartition("output", 0), 0, 0, 0, 0, 0);
      callbacks.forEach(callback -> callback.onCompletion(metadata, failure));
      appendedCount += hasRefusedRecord ? 0 : callbacks.size();
      probeCount += callbacks.isEmpty() ? 0 : 1;
      callbacks.clear();
      hasRefusedRecord = false;
    }
  }

  private final BatchFailingProducer producer = new BatchFailingProducer();
  private final RecordProber prober =
      new RecordProber(producer, new RecordSender(producer, "output", false));
  private final RefusalFinder finder = new RefusalFinder(prober, 64 << 10);
  private LongPredicate isRefused = value -> value % 1000 == 7 || (value >= 300 && value < 400);
  private Errors error = Errors.INVALID_RECORD;
  private int appendedCount;
  private int probeCount;

  RefusalFinderTest() {
    producer.initTransactions();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "INVALID_RECORD",
        "INVALID_TIMESTAMP",
        "POLICY_VIOLATION",
        "UNKNOWN_SERVER_ERROR",
        "INVALID_REQUEST"
      })
  void findsExactlyTheRefusedRecords(Errors brokerError) {
    error = brokerError;

    assertThat(searchBatch())
        .containsExactlyElementsOf(
            LongStream.range(0, RECORD_COUNT).filter(isRefused).boxed().toList());
    assertThat(probeCount).as("number of probes").isLessThan(RECORD_COUNT / 10);
    assertThat(producer.commitCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNKNOWN_SERVER_ERROR",
        "TOPIC_AUTHORIZATION_FAILED",
        "NOT_ENOUGH_REPLICAS",
        "INVALID_PRODUCER_EPOCH"
      })
  void blamesNoRecordForAnErrorOfTheWholeTopic(Errors brokerError) {
    error = brokerError;
    isRefused = _ -> true;
    prober.setAcceptedRecord(TopicRecord.of(null, new byte[] {'0'}));

    assertThatThrownBy(() -> finder.searchBatch(createBatch(RECORD_COUNT)))
        .isInstanceOf(KafkaException.class);
  }

  @Test
  void repeatsOnlyRefusedRecordsUntilTheTopicOrTheBatchChanges() throws IOException {
    Set<Long> refusedIndexes = searchBatch();
    appendedCount = 0;

    assertThat(
            assertThrows(
                    RecordsRefusedException.class,
                    () -> finder.checkKnownRefusals(createBatch(RECORD_COUNT)))
                .getCausesByIndex())
        .containsOnlyKeys(refusedIndexes);
    assertThat(appendedCount).isZero();

    finder.checkKnownRefusals(createBatch(RECORD_COUNT - 1));
    assertThat(searchBatch()).isEqualTo(refusedIndexes);
    isRefused = value -> value == 300;
    finder.checkKnownRefusals(createBatch(RECORD_COUNT));
    assertThat(searchBatch()).containsExactly(300L);
  }

  private Set<Long> searchBatch() {
    return assertThrows(
            RecordsRefusedException.class, () -> finder.searchBatch(createBatch(RECORD_COUNT)))
        .getCausesByIndex()
        .keySet();
  }

  private static SinkBatch createBatch(int recordCount) {
    return consumer -> {
      for (int index = 0; index < recordCount; index++) {
        consumer.accept(new byte[0], Integer.toString(index).getBytes(UTF_8));
      }
    };
  }
}
