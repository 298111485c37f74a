package io.keyflow.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutputRecordsTest {
  @Test
  void keepsNullAndEmptyApart() throws IOException {
    var block = new ByteWriter();
    OutputRecords.appendRecord(block, null, 0, new byte[0], 0);
    OutputRecords.appendRecord(block, new byte[0], 0, null, 0);
    assertThat(readRecords(block.toByteArray())).containsExactly("null []", "[] null");
  }

  @Test
  void readsZeroLengthsOfTheFirstReleaseAsANullKeyAndAnEmptyValue() throws IOException {
    assertThat(readRecords(new byte[] {0, 0, 1, 7, 1, 8})).containsExactly("null []", "[7] [8]");
  }

  @Test
  void boundsTheCopyOfARejectedRecord() {
    byte[] controls = new byte[RejectedRecordJson.MAX_CONTENT_BYTES];
    ByteWriter whole = new RejectedRecordJson().addBytes("value", controls).finishJson();
    assertThat(whole.getPosition())
        .isEqualTo("{'value_base64':''}".length() + 4 * Math.ceilDiv(controls.length, 3));

    ByteWriter cut =
        new RejectedRecordJson()
            .addCause("c".repeat(1_000_000))
            .addAttributes(
                visitor ->
                    IntStream.range(0, 1_000_000)
                        .forEach(_ -> visitor.onHeader(controls, 0, 0, null, 0, 0)))
            .addBytes("value", new byte[controls.length + 1])
            .finishJson();
    assertThat(new String(cut.toByteArray(), UTF_8))
        .hasSizeLessThan(8_500_000)
        .endsWith("\"truncated\":true,\"headers_truncated\":true}");
  }

  private static List<String> readRecords(byte[] block) throws IOException {
    List<String> records = new ArrayList<>();
    OutputRecords.readRecords(
        block,
        block.length,
        (key, value) -> records.add(Arrays.toString(key) + " " + Arrays.toString(value)));
    return records;
  }

  @Test
  void storesTimestampAndHeadersBeforeTheirRecord() throws IOException {
    var block = new ByteWriter();
    List<RecordHeader> headers = List.of(RecordHeader.of("a", "b"), new RecordHeader("c", null));
    OutputRecords.appendMetadata(block, 5, headers);
    OutputRecords.appendRecord(block, new byte[] {1}, 1, null, 0);
    OutputRecords.appendMetadata(block, TopicRecord.NO_TIMESTAMP, List.of());
    OutputRecords.appendRecord(block, null, 0, new byte[] {2}, 1);
    List<TopicRecord<byte[], byte[]>> records = new ArrayList<>();

    OutputRecords.readRecords(
        block.getArray(), block.getPosition(), (SinkBatch.WholeRecordConsumer) records::add);

    assertThat(HexFormat.of().formatHex(block.toByteArray()))
        .isEqualTo("feffffff0f0a02026101620263ffffffff0f0101ffffffff0f000102");
    assertThat(records)
        .usingRecursiveComparison()
        .isEqualTo(
            List.of(
                new TopicRecord<>(new byte[] {1}, null, 5, headers),
                TopicRecord.of(null, new byte[] {2})));
  }
}
