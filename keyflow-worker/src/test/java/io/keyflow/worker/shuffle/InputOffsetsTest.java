package io.keyflow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.worker.shuffle.InputOffsets.HeldRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Q5. */
class InputOffsetsTest {
  private final InputOffsets offsets = InputOffsets.of(new int[] {1, 4}, new long[] {10, 5_000});

  @Test
  void mergesToTheLeastOffsetOfEachSplitUnlessAnInputIsUnknown() {
    InputOffsets other = InputOffsets.of(new int[] {0, 1}, new long[] {7, 12});

    assertThat(offsets.mergeWith(other))
        .isEqualTo(InputOffsets.of(new int[] {0, 1, 4}, new long[] {7, 10, 5_000}));
    assertThat(offsets.mergeWith(InputOffsets.NONE)).isEqualTo(offsets);
    assertThat(offsets.mergeWith(InputOffsets.UNKNOWN).containsRecord(1, 0)).isFalse();
  }

  @Test
  void exceptsHeldRecordsAndBoundsTheirRanges() {
    InputOffsets few = offsets.withHeldRanges(List.of(new HeldRange(1, 3, 3)));
    InputOffsets many =
        few.withHeldRanges(
            LongStream.range(1, 1_000).mapToObj(n -> new HeldRange(4, 2 * n, 2 * n)).toList());

    assertThat(LongStream.range(2, 12).filter(offset -> !many.containsRecord(1, offset)))
        .containsExactly(3L, 10L, 11L);
    assertThat(LongStream.of(1, 2, 1_998, 1_999).filter(offset -> many.containsRecord(4, offset)))
        .containsExactly(1L, 1_999L);
    assertThat(many.getSizeBytes()).isLessThan(100);
  }

  @Test
  void sendsOffsetsOnlyWhileTheReaderRequestsThem() {
    var pool = new BatchPool();
    var channel = new Channel(() -> {}, () -> {});
    var writer = new ChannelWriter(channel, pool);
    var reader = new ChannelReader(channel, pool);
    reader.adaptWindow(1 << 20, 0);
    Progress progress = new Progress(Watermark.NONE, true, 0).withOffsets(offsets);

    writer.writeProgress(progress);
    writer.flush();
    assertThat(channel.pollElement()).isEqualTo(progress.withOffsets(InputOffsets.UNKNOWN));
    assertThat(channel.pollElement()).isNull();

    reader.setOffsetsRequested(true);
    assertThat(writer.hasPendingElements()).as("content that uses the records' budget").isFalse();
    writer.flush();
    writer.flush();
    assertThat(channel.pollElement()).isEqualTo(progress);
    assertThat(channel.pollElement()).isNull();
  }
}
