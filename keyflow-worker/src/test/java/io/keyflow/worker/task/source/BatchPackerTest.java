package io.keyflow.worker.task.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.SharedBytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchPackerTest {
  private final Random random = new Random(1);
  private final BatchPacker packer = new BatchPacker();
  private final ByteWriter batch = new ByteWriter();
  private final RecordMetadata metadata = new RecordMetadata();

  @Test
  void restoresEveryByteOfRandomBatches() {
    for (int batchIndex = 0; batchIndex < 500; batchIndex++) {
      batch.reset();
      for (int remaining = random.nextInt(1, 100); remaining > 0; remaining--) {
        metadata.set(
            perturbValue(metadata.getTimestamp()),
            perturbValue(metadata.getSourceTimestamp()),
            (int) perturbValue(metadata.getSplit()),
            perturbValue(metadata.getSourceOffset() + 1));
        boolean isLarge = random.nextInt(500) == 0;
        appendRecord(
            isLarge ? RecordLayout.MAX_KEY_BYTES : random.nextInt(20),
            isLarge ? 300_000 : random.nextInt(100));
      }

      assertRoundTrip();
    }
  }

  @Test
  void consecutiveRecordsNeedFiveHeaderBytes() {
    for (int offset = 1; offset <= 100; offset++) {
      metadata.set(0, 0, RecordLayout.NO_SPLIT, offset);
      appendRecord(10, 50);
    }

    assertThat(assertRoundTrip()).isEqualTo(100 * (5 + 10 + 50));
  }

  /** Returns the packed size. */
  private int assertRoundTrip() {
    SharedBytes packed = packer.packBatch(batch.getArray(), batch.getPosition());
    byte[] unpacked = new byte[batch.getPosition()];
    packer.unpackBatch(packed, unpacked);
    packed.release();
    assertThat(Arrays.mismatch(unpacked, batch.toByteArray())).isEqualTo(-1);
    return packed.getLength();
  }

  private long perturbValue(long value) {
    return switch (random.nextInt(20)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      case 2 -> random.nextLong();
      case 3 -> value + random.nextInt(-2, 3);
      default -> value;
    };
  }

  private void appendRecord(int keyLength, int payloadLength) {
    int start = batch.reserve(RecordLayout.HEADER_BYTES);
    byte[] body = new byte[keyLength + payloadLength];
    random.nextBytes(body);
    batch.writeBytes(body);
    RecordLayout.writeHeader(
        batch.getArray(),
        start,
        random.nextInt(KeyGroups.COUNT),
        random.nextInt(2),
        keyLength,
        payloadLength,
        metadata);
  }
}
