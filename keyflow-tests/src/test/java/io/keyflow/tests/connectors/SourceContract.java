package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What source tasks rely on in every source, real or simulated. */
interface SourceContract {
  /** Returns a source whose first split is empty. */
  Source getSource();

  void appendToFirstSplit(List<String> values) throws Exception;

  @Test
  default void continuesOnAnotherReaderAtTheReportedPosition() throws Exception {
    appendToFirstSplit(List.of("a", "b"));
    SplitPosition start = discoverFirstSplit();
    try (SourceReader first = getSource().createReader();
        SourceReader second = getSource().createReader()) {
      first.resumeSplits(List.of(new ResumePosition(start, "")));
      assertThat(readRemainingValues(first)).containsExactly("a", "b");
      ResumePosition reported =
          requireNonNullElse(
              first.getResumePosition(0),
              new ResumePosition(start.withOffset(first.getPosition(0)), ""));

      appendToFirstSplit(List.of("c"));
      second.resumeSplits(List.of(reported));

      assertThat(readRemainingValues(second)).containsExactly("c");
    }
  }

  @Test
  default void repeatsItsRecordsAfterASeekAndThenReportsNoLag() throws Exception {
    appendToFirstSplit(List.of("a", "b"));
    SplitPosition start = discoverFirstSplit();
    try (SourceReader reader = getSource().createReader()) {
      for (int seekCount = 0; seekCount < 2; seekCount++) {
        reader.resumeSplits(List.of(new ResumePosition(start, "")));

        assertThat(reader.getPosition(0)).isEqualTo(start.offset());
        assertThat(readRemainingValues(reader)).containsExactly("a", "b");
        assertThat(reader.getSplitFailure(0)).isNull();
      }
    }
  }

  private SplitPosition discoverFirstSplit() throws IOException {
    try (SplitEnumerator enumerator = getSource().createEnumerator()) {
      return enumerator.discoverSplits().getFirst();
    }
  }

  /** Reads until the reader is at the split's end offset and reports a lag of 0. */
  private static List<String> readRemainingValues(SourceReader reader) throws IOException {
    List<String> values = new ArrayList<>();
    var handler =
        new RecordHandler() {
          @Override
          public void onRecord(
              int splitIndex,
              long recordOffset,
              long timestampMillis,
              byte[] array,
              int arrayOffset,
              int length) {
            values.add(new String(array, arrayOffset, length, UTF_8));
          }

          @Override
          public void onInvalidRecord(
              int splitIndex, long recordOffset, byte[] prefix, String cause) {
            throw new AssertionError(cause);
          }
        };
    long endOffset = reader.fetchEndOffsets()[0];
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .until(
            () -> {
              reader.poll(Duration.ofMillis(50), handler);
              return reader.getPosition(0) == endOffset && reader.estimateLagRecords(0) == 0;
            });
    return values;
  }
}
