package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentWriter;
import io.keyflow.state.cold.StoredRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ColdRecordCacheTest {
  private static final SegmentId SEGMENT = new SegmentId(1, 1);
  private static final int CHUNK_BYTES = 128 << 10;

  private final Queue<Runnable> reads = new ArrayDeque<>();
  private final ColdRecordCache cache = new ColdRecordCache(this::readRecord);
  private byte[] segment = {};

  @Test
  void keepsAllChunksOfAListThatExceedsTheCacheForTheRepeatedRead() {
    MissingRecords missing = writeChunks(2 * ColdRecordCache.MAX_CACHED_BYTES);

    CompletableFuture<List<StoredRecord>> load = cache.loadRecords(missing);
    assertThat(cache.loadRecords(missing)).as("a second large read").isCompletedExceptionally();
    while (!reads.isEmpty()) {
      assertThat(reads).hasSizeLessThanOrEqualTo(32);
      reads.remove().run();
    }

    assertThat(load.resultNow()).map(StoredRecord::getAddress).isEqualTo(missing.addresses());
    assertThat(cache.loadRecords(missing)).isCompletedWithValue(load.resultNow());
  }

  @Test
  void keepsRecordsCompressed() {
    List<ColdAddress> addresses = writeChunks(4 * ColdRecordCache.MAX_CACHED_BYTES).addresses();

    List<CompletableFuture<StoredRecord>> loads =
        addresses.stream().map(cache::loadRecord).toList();
    reads.forEach(Runnable::run);

    assertThat(loads)
        .allMatch(load -> load.resultNow().decompress().getContents().length > CHUNK_BYTES);
    assertThat(addresses)
        .as("the cached records")
        .allMatch(address -> cache.loadRecord(address).isDone());
  }

  private MissingRecords writeChunks(long sizeBytes) {
    var contents = new ByteWriter();
    ColdRecord.beginState(contents, 0, 1);
    contents.writeVarInt(CHUNK_BYTES);
    contents.reserve(CHUNK_BYTES);
    var writer = new SegmentWriter(SEGMENT, 0);
    var addresses = new ArrayList<ColdAddress>();
    while ((long) addresses.size() * CHUNK_BYTES < sizeBytes) {
      int offset = writer.getSizeBytes();
      int length = writer.addRecord(new byte[1], 0, contents);
      addresses.add(new ColdAddress(0, SEGMENT, offset, length));
    }
    segment = writer.finishSegment();
    return new MissingRecords(addresses, sizeBytes);
  }

  private CompletableFuture<StoredRecord> readRecord(ColdAddress address) {
    var read = new CompletableFuture<StoredRecord>();
    byte[] bytes =
        Arrays.copyOfRange(segment, address.offset(), address.offset() + address.length());
    reads.add(() -> read.complete(new StoredRecord(address, bytes)));
    return read;
  }
}
