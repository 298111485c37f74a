package io.keyflow.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.format.WholeRecordDecoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Polls a reader as a source task does, and keeps each value or cause of rejection as text. */
public final class CollectingHandler implements RecordHandler {
  private final List<String> values = new ArrayList<>();

  private final List<String> invalidRecordKeys = new ArrayList<>();
  private boolean shouldEndPoll;

  public List<String> getInvalidRecordKeys() {
    return invalidRecordKeys;
  }

  public void endPollsAfterOneRecord() {
    shouldEndPoll = true;
  }

  @Override
  public boolean shouldEndPoll() {
    return shouldEndPoll;
  }

  public List<String> getValues() {
    return values;
  }

  /** Polls until {@code condition} holds. Throws only failures that belong to no split. */
  public void pollUntil(SourceReader reader, int splitCount, BooleanSupplier condition)
      throws IOException {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).as("test timeout").isFalse();
      try {
        reader.poll(Duration.ofMillis(20), this);
      } catch (IOException e) {
        if (IntStream.range(0, splitCount).mapToObj(reader::getSplitFailure).noneMatch(e::equals)) {
          throw e;
        }
      }
    }
  }

  @Override
  public void onRecord(
      int splitIndex, long offset, long timestamp, byte[] array, int arrayOffset, int length) {
    values.add(new String(array, arrayOffset, length, UTF_8));
  }

  @Override
  public void onInvalidRecord(
      int splitIndex,
      long offset,
      long timestamp,
      byte[] prefix,
      String cause,
      RecordAttributes attributes) {
    var decoder =
        (WholeRecordDecoder<TopicRecord<String, byte[]>>)
            Formats.sourceRecords(Formats.text(), Formats.bytes()).createDecoder();
    invalidRecordKeys.add(decoder.decodeRecord(null, 0, 0, timestamp, attributes).key());
    onInvalidRecord(splitIndex, offset, prefix, cause);
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    values.add("offset %d with a prefix of %d bytes: %s".formatted(offset, prefix.length, cause));
  }
}
