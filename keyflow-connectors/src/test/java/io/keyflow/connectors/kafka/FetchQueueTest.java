package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FetchQueueTest implements RecordHandler, RecordAttributes.Visitor {
  private record Delivery(long offset, long timestamp, ByteBuffer value) {}

  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<ByteBuffer> releasedBuffers = new ArrayList<>();
  private final List<String> attributes = new ArrayList<>();
  private PartitionState partition;
  private boolean shouldEndPoll;

  @Override
  public boolean shouldEndPoll() {
    return shouldEndPoll;
  }

  @Test
  void endsADeliveryAtTheHandlersRequest() throws IOException {
    shouldEndPoll = true;

    deliverAll(createTwoRecords(), 0, true);

    assertThat(deliveries).extracting(Delivery::offset).containsExactly(0L, 1L);
    assertThat(partition.getPosition()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "2, NONE, CREATE_TIME",
    "2, GZIP, CREATE_TIME",
    "2, SNAPPY, CREATE_TIME",
    "2, LZ4, CREATE_TIME",
    "2, ZSTD, CREATE_TIME",
    "2, LZ4, LOG_APPEND_TIME",
    "1, NONE, CREATE_TIME",
    "1, LZ4, LOG_APPEND_TIME",
    "0, GZIP, CREATE_TIME"
  })
  void matchesKafkasIteratorFromInsideABatchWithOffsetGaps(
      byte magic, CompressionType compression, TimestampType timestampType) throws IOException {
    var random = new Random(magic);
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            magic,
            Compression.of(compression).build(),
            timestampType,
            0);
    for (int offset = 0; offset < 10_000; offset += random.nextInt(1, 4)) {
      byte[] value = new byte[random.nextInt(random.nextInt(500) == 0 ? 500_000 : 200)];
      random.nextBytes(value);
      builder.appendWithOffset(
          offset,
          random.nextLong(1L << 41),
          random.nextBoolean() ? null : new byte[random.nextInt(100)],
          random.nextInt(10) == 0 ? null : value);
    }
    MemoryRecords records = builder.build();
    List<Delivery> expected = new ArrayList<>();
    records
        .records()
        .forEach(
            entry -> expected.add(new Delivery(entry.offset(), entry.timestamp(), entry.value())));
    expected.removeIf(entry -> entry.offset < 1234);

    deliverAll(records.buffer(), 1234, true);

    assertThat(deliveries).isEqualTo(expected);
    assertThat(partition.getPosition()).isEqualTo(expected.getLast().offset + 1);
    assertThat(releasedBuffers).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesABatchThatCompactionHasEmptied(boolean isControlBatch) throws IOException {
    ByteBuffer batch = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        batch,
        RecordBatch.MAGIC_VALUE_V2,
        /* producerId= */ 1,
        /* producerEpoch= */ (short) 0,
        /* baseSequence= */ 0,
        /* baseOffset= */ 5,
        /* lastOffset= */ 9,
        /* partitionLeaderEpoch= */ 0,
        TimestampType.CREATE_TIME,
        /* timestamp= */ 0,
        /* isTransactional= */ true,
        isControlBatch);

    deliverAll(batch.flip(), 0, true);

    assertThat(deliveries).isEmpty();
    assertThat(partition.getPosition()).isEqualTo(10);
  }

  @Test
  void deliversNothingOfABatchWithAWrongChecksum() {
    for (int index = DefaultRecordBatch.CRC_OFFSET; index < createTwoRecords().limit(); index++) {
      ByteBuffer batch = createTwoRecords();
      batch.put(index, (byte) (batch.get(index) ^ 0x20));

      assertThatIOException()
          .isThrownBy(() -> deliverAll(batch, 0, true))
          .withMessageContainingAll("scans-0 from offset 0", "corrupt");
      assertThat(deliveries).isEmpty();
      assertThat(partition.getPosition()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1, 3})
  void rejectsAWrongRecordCount(int recordCount) {
    ByteBuffer batch =
        createTwoRecords().putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, recordCount);

    assertThatIOException().isThrownBy(() -> deliverAll(batch, 0, false));
    assertThat(partition.getPosition()).isEqualTo(deliveries.size());
  }

  @ParameterizedTest
  @ValueSource(bytes = {1, 4, 126})
  void rejectsAWrongRecordLength(byte zigzagLength) {
    ByteBuffer batch =
        createTwoRecords().put(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, zigzagLength);

    assertThatIOException().isThrownBy(() -> deliverAll(batch, 0, false));
    assertThat(deliveries).isEmpty();
  }

  @Test
  void passesTheKeyAndTheHeadersOnRequest() throws IOException {
    Header[] headers = {new RecordHeader("trace", new byte[] {'7'}), new RecordHeader("é", null)};

    deliverAll(
        MemoryRecords.withRecords(
                Compression.lz4().build(),
                new SimpleRecord(0, new byte[] {'k'}, null, headers),
                new SimpleRecord(0, null, new byte[1]),
                new SimpleRecord(0, new byte[0], new byte[1]))
            .buffer(),
        0,
        true);

    assertThat(attributes).containsExactly("key k", "trace=7", "é=null", "key ");
  }

  @Override
  public void onRecord(
      int splitIndex,
      long offset,
      long timestamp,
      byte[] array,
      int start,
      int length,
      RecordAttributes recordAttributes) {
    recordAttributes.visitAttributes(this);
    onRecord(splitIndex, offset, timestamp, array, start, length);
  }

  @Override
  public void onKey(byte[] array, int offset, int length) {
    attributes.add("key " + new String(array, offset, length, UTF_8));
  }

  @Override
  public void onHeader(
      byte[] name, int nameOffset, int nameLength, byte[] value, int valueOffset, int valueLength) {
    attributes.add(
        new String(name, nameOffset, nameLength, UTF_8)
            + "="
            + (value == null ? null : new String(value, valueOffset, valueLength, UTF_8)));
  }

  @Override
  public void onRecord(
      int splitIndex, long offset, long timestamp, byte[] array, int start, int length) {
    ByteBuffer value =
        array == null ? null : ByteBuffer.wrap(Arrays.copyOfRange(array, start, start + length));
    deliveries.add(new Delivery(offset, timestamp, value));
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    throw new AssertionError(cause);
  }

  private static ByteBuffer createTwoRecords() {
    var record = new SimpleRecord(0, new byte[] {1, 2, 3});
    return MemoryRecords.withRecords(Compression.NONE, record, record).buffer();
  }

  private void deliverAll(ByteBuffer content, long startOffset, boolean checksCrcs)
      throws IOException {
    releasedBuffers.clear();
    partition =
        new PartitionState(
            new TopicPartition("scans", 0),
            0,
            ResumePosition.of(new SplitPosition("scans-0", "", startOffset)));
    ByteBuffer buffer =
        new ResponseBufferPool(0).tryAllocate(content.remaining()).put(content).flip();
    var filter = new TransactionFilter(List.of());
    Queue<FetchQueue.Batch> batches = new ArrayDeque<>();
    for (FetchedBatch batch : FetchedBatch.listBatches(MemoryRecords.readableRecords(buffer))) {
      batches.add(new FetchQueue.Batch(partition, batch, filter));
    }
    var queue = new FetchQueue(checksCrcs, releasedBuffers::add);
    queue.addResponse("1", buffer, batches);
    while (!queue.isEmpty()) {
      assertThat(releasedBuffers).isEmpty();
      assertThat(queue.deliverRecords(this, 100)).isLessThanOrEqualTo(shouldEndPoll ? 1 : 100);
    }
    if (partition.getFailure() != null) {
      throw partition.getFailure();
    }
  }
}
