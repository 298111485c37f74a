package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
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

    CompletableFuture<List<ColdRecord>> load = cache.loadRecords(missing);
    assertThat(cache.loadRecords(missing)).as("a second large read").isCompletedExceptionally();
    while (!reads.isEmpty()) {
      assertThat(reads).hasSizeLessThanOrEqualTo(32);
      reads.remove().run();
    }

    assertThat(load.resultNow()).map(ColdRecord::getAddress).isEqualTo(missing.addresses());
    assertThat(cache.loadRecords(missing)).isCompletedWithValue(load.resultNow());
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

  private CompletableFuture<ColdRecord> readRecord(ColdAddress address) {
    var read = new CompletableFuture<ColdRecord>();
    reads.add(() -> read.complete(ColdRecord.parseVerified(address, segment, address.offset())));
    return read;
  }
}
