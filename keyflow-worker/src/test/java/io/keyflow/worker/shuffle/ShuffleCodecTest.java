package io.keyflow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.protocol.control.KeptKeyGroups;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.worker.shuffle.ShuffleMessage.Credit;
import io.keyflow.worker.shuffle.ShuffleMessage.Delivery;
import io.keyflow.worker.shuffle.ShuffleMessage.Transfer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ShuffleCodecTest {
  private static final ShuffleCodec CODEC =
      new ShuffleCodec(UnpooledByteBufAllocator.DEFAULT, new BatchPool());

  @Test
  void preservesCreditAndMarkers() throws IOException {
    Transfer transfer =
        createTransfer(
            new Barrier(
                new CheckpointId(9),
                new SavePlan(
                    new CheckpointId(7),
                    true,
                    new CheckpointId(3),
                    List.of(
                        KeptKeyGroups.newBuilder()
                            .setCheckpointId(8)
                            .setKeyGroups(KeyGroupSet.newBuilder().addRuns(2).addRuns(5))
                            .build())),
                -5,
                11),
            new Progress(
                new Watermark(12, false, -3, 13, 15, 11, 16),
                true,
                false,
                -34,
                56,
                5,
                InputOffsets.of(new int[] {2, 5}, new long[] {7, 0})
                    .withHeldRanges(List.of(new InputOffsets.HeldRange(2, 3, 4)))));

    assertThat(decodeMessage(encodeMessage(transfer))).isEqualTo(transfer);
  }

  @Test
  void rejectsATruncatedFrame() {
    byte[] frame = encodeMessage(createTransfer(Progress.INITIAL));

    assertThatIOException()
        .isThrownBy(() -> decodeMessage(Arrays.copyOf(frame, frame.length - 1)))
        .withMessageContaining("Truncated");
  }

  @ParameterizedTest
  @CsvSource({"16384, 4, 0", "0, 4, 1", "0, 5, -1", "0, 0, 0", "0, 0, -36"})
  void rejectsARecordWithAnInvalidKeyGroupOrSize(int keyGroup, int keyLength, int payloadLength) {
    var records = new byte[RecordLayout.HEADER_BYTES + 4];
    RecordLayout.writeHeader(
        records, 0, keyGroup, 0, keyLength, payloadLength, new RecordMetadata());
    byte[] frame = encodeMessage(createTransfer(createBatch(records)));

    assertThatIOException()
        .isThrownBy(() -> decodeMessage(frame))
        .withMessageContaining("Malformed record");
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "30s")
  void rejectsAFrameOrDecodesItToAStableMessage(byte[] frame) throws IOException {
    byte[] canonicalFrame;
    try {
      canonicalFrame = encodeMessage(decodeMessage(frame));
    } catch (IOException _) {
      return;
    }

    assertThat(canonicalFrame.length).isLessThanOrEqualTo(frame.length);
    assertThat(encodeMessage(decodeMessage(canonicalFrame))).isEqualTo(canonicalFrame);
  }

  static Stream<byte[]> createSeeds() {
    var records = new byte[RecordLayout.HEADER_BYTES + 4];
    RecordLayout.writeHeader(records, 0, 7, 0, 2, 2, new RecordMetadata());
    return Stream.of(
            new ShuffleMessage.Hello(1, 2),
            createTransfer(
                createBatch(records),
                new Barrier(new CheckpointId(2), SavePlan.NONE, Barrier.NO_INPUT),
                Progress.INITIAL))
        .map(ShuffleCodecTest::encodeMessage);
  }

  private static Transfer createTransfer(StreamElement... elements) {
    return new Transfer(
        3,
        2,
        List.of(new Credit(1, 1L << 40, PauseRequest.TIMERS, true)),
        Arrays.stream(elements).map(element -> new Delivery(2, element)).toList());
  }

  private static byte[] encodeMessage(ShuffleMessage message) {
    ByteBuf frame = CODEC.encodeMessage(message);
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  private static ShuffleMessage decodeMessage(byte[] frame) throws IOException {
    return CODEC.decodeMessage(Unpooled.wrappedBuffer(frame));
  }

  private static RecordBatch createBatch(byte[] records) {
    var buffer = new ByteWriter(records.length);
    buffer.writeBytes(records);
    return new RecordBatch(buffer);
  }
}
