package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xerial.snappy.Snappy;

/** Sizes that a producer controls, at ten times their limits. */
class RecordSizeLimitTest {
  private static final int OVERSIZED_BYTES = 10 * BatchDecoder.MAX_RECORD_BYTES;
  private static final SimpleRecord BEFORE = new SimpleRecord("before".getBytes(UTF_8));
  private static final SimpleRecord AFTER = new SimpleRecord("after".getBytes(UTF_8));

  private final CollectingHandler handler = new CollectingHandler();

  @ParameterizedTest
  @CsvSource({
    "2, NONE, value", "2, GZIP, value", "2, SNAPPY, value", "2, LZ4, value", "2, ZSTD, value",
    "2, ZSTD, key", "2, ZSTD, header", "1, LZ4, value", "1, SNAPPY, key", "0, SNAPPY, value",
    "1, NONE, value"
  })
  void rejectsAnOversizedRecordAndDeliversItsNeighbors(
      byte magic, CompressionType compression, String largeField) throws IOException {
    byte[] large = new byte[OVERSIZED_BYTES];
    byte[] value = new byte[2000];
    SimpleRecord oversized =
        switch (largeField) {
          case "key" -> new SimpleRecord(large, value);
          case "header" ->
              new SimpleRecord(0, null, value, new Header[] {new RecordHeader("name", large)});
          default -> new SimpleRecord(large);
        };

    assertRejectsSecondRecord(
        MemoryRecords.withRecords(
            magic, Compression.of(compression).build(), BEFORE, oversized, AFTER),
        "with its key and headers, the limit is 16777216");
  }

  @Test
  void streamsABatchThatIsOneSnappyBlock() throws IOException {
    ByteBuffer plain =
        MemoryRecords.withRecords(
                Compression.NONE, BEFORE, new SimpleRecord(new byte[OVERSIZED_BYTES]), AFTER)
            .buffer();
    int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    byte[] block = Snappy.compress(Utils.toArray(plain, headerBytes, plain.limit() - headerBytes));
    ByteBuffer batch = ByteBuffer.allocate(headerBytes + block.length);
    batch.put(plain.slice(0, headerBytes)).put(block).flip();
    batch.putInt(Records.SIZE_OFFSET, batch.limit() - Records.LOG_OVERHEAD);
    batch.putShort(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES, CompressionType.SNAPPY.id);

    assertRejectsSecondRecord(MemoryRecords.readableRecords(batch), "the limit is 16777216");
  }

  @Test
  void largeSnappyStreamMatchesTheLibraryAndRefusesATruncatedBlock() throws IOException {
    var random = new Random(1);
    byte[] expected = new byte[3 * LargeSnappyInputStream.HISTORY_BYTES];
    random.nextBytes(expected);
    for (int index = 60_000; index < expected.length - 200; index += random.nextInt(400)) {
      System.arraycopy(
          expected, index - random.nextInt(5000), expected, index, random.nextInt(200));
    }
    byte[] block = Snappy.compress(expected);

    assertThat(Arrays.mismatch(decompressBlock(block, block.length), expected)).isEqualTo(-1);
    assertThatThrownBy(() -> decompressBlock(block, block.length - 1))
        .isInstanceOf(IOException.class);
  }

  @Test
  void rejectsARecordWithTooManyHeaders() throws IOException {
    Header[] headers =
        Collections.nCopies(10 * BatchDecoder.MAX_HEADER_COUNT, new RecordHeader("", null))
            .toArray(Header[]::new);

    assertRejectsSecondRecord(
        MemoryRecords.withRecords(
            Compression.NONE, BEFORE, new SimpleRecord(0, null, new byte[2000], headers), AFTER),
        "The record has 100000 headers, the limit is 10000");
  }

  @Test
  void keepsTheKeyOfARejectedRecord() throws IOException {
    Header[] headers =
        Collections.nCopies(BatchDecoder.MAX_HEADER_COUNT + 1, new RecordHeader("", null))
            .toArray(Header[]::new);
    FetchQueue queue =
        createQueue(
            MemoryRecords.withRecords(
                Compression.zstd().build(),
                new SimpleRecord("large".getBytes(UTF_8), new byte[BatchDecoder.MAX_RECORD_BYTES]),
                new SimpleRecord(0, "headers".getBytes(UTF_8), new byte[1], headers)));
    while (!queue.isEmpty()) {
      queue.deliverRecords(handler, 100);
    }

    assertThat(handler.getInvalidRecordKeys()).containsExactly("large", "headers");
  }

  @Test
  void limitsTheBytesOfOneDeliveryFromABatchOfManyLargeRecords() throws IOException {
    var record = new SimpleRecord(new byte[FetchQueue.MAX_DELIVERY_BYTES / 4]);
    FetchQueue queue =
        createQueue(
            MemoryRecords.withRecords(
                Compression.zstd().build(),
                Collections.nCopies(40, record).toArray(SimpleRecord[]::new)));

    for (int deliveryCount = 0; deliveryCount < 10; deliveryCount++) {
      assertThat(queue.deliverRecords(handler, 2048)).isEqualTo(4);
    }
  }

  @Test
  void refusesAResponseOverTheLimitAndPostponesOneThatExceedsItWithOthers() {
    var pool = new ResponseBufferPool(4 << 20);
    int limitBytes = ResponseBufferPool.DEFAULT_MAX_RESPONSE_BYTES;

    assertThatThrownBy(() -> pool.tryAllocate(10 * limitBytes))
        .isInstanceOf(InvalidReceiveException.class);
    ByteBuffer first = pool.tryAllocate(limitBytes * 3 / 4);
    assertThat(pool.tryAllocate(limitBytes / 2)).isNull();
    pool.release(first);
    assertThat(pool.isOutOfMemory()).isFalse();
    assertThat(pool.tryAllocate(limitBytes / 2).capacity()).isEqualTo(limitBytes / 2);
    pool.releaseLargeBuffers();
  }

  private static byte[] decompressBlock(byte[] block, int length) throws IOException {
    return new LargeSnappyInputStream(ByteBuffer.wrap(block, 0, length)).readAllBytes();
  }

  private void assertRejectsSecondRecord(MemoryRecords records, String expectedCause)
      throws IOException {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    FetchQueue queue = createQueue(records);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    while (!queue.isEmpty()) {
      queue.deliverRecords(handler, 100);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(BatchDecoder.MAX_RECORD_BYTES);
    assertThat(handler.getValues()).hasSize(3).startsWith("before").endsWith("after");
    assertThat(handler.getValues().get(1))
        .contains("offset 1 with a prefix of 1024 bytes", expectedCause);
  }

  private static FetchQueue createQueue(MemoryRecords records) throws IOException {
    var partition =
        new PartitionState(
            new TopicPartition("scans", 0),
            0,
            ResumePosition.of(new SplitPosition("scans-0", "", 0)));
    var filter = new TransactionFilter(List.of());
    Queue<FetchQueue.Batch> batches = new ArrayDeque<>();
    for (FetchedBatch batch : FetchedBatch.listBatches(records)) {
      batches.add(new FetchQueue.Batch(partition, batch, filter));
    }
    var queue = new FetchQueue(/* checksCrcs= */ false, _ -> {});
    queue.addResponse("1", records.buffer(), batches);
    return queue;
  }
}
