package io.keyflow.operators.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.format.WholeRecordDecoder;
import io.keyflow.api.graph.TableNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableRowsTest {
  @ParameterizedTest
  @ValueSource(strings = {"abc", "acb", "cab"})
  void selectsTheSameRowInAnyOrderOfReading(String order) {
    var rows = new TableRows<>(new TableNode<>("table", Formats.text(), Formats.text()));
    RecordAttributes key = RecordAttributes.of(new byte[] {'k'}, List.of());
    for (byte value : order.getBytes(UTF_8)) {
      switch (value) {
        case 'a' -> rows.applyRecord("0", 0, 60_000, new byte[] {value}, key, null);
        case 'b' -> rows.applyRecord("0", 1, 1000, new byte[] {value}, key, null);
        default -> rows.applyRecord("1", 0, 2000, new byte[] {value}, key, null);
      }
    }
    assertThat(rows.get("k")).isEqualTo("c");
  }

  @Test
  void appliesARecordWhoseHeaderNameIsNotUtf8() {
    var rows = new TableRows<>(new TableNode<>("table", Formats.text(), Formats.text()));
    RecordAttributes attributes =
        visitor -> {
          visitor.onKey(new byte[] {'k'}, 0, 1);
          visitor.onHeader(new byte[] {-1}, 0, 1, null, 0, 0);
        };

    assertThat(rows.applyRecord("0", 0, 0, new byte[] {'v'}, attributes, null)).isNull();
    assertThat(rows.get("k")).isEqualTo("v");
  }

  @Test
  void passesTheHeadersToTheDecodersAlsoInARetry() {
    var isFailing = new AtomicBoolean(true);
    SourceFormat<String> headerFormat =
        () ->
            new RecordDecoder<>() {
              @Override
              public String decode(byte[] array, int offset, int length) {
                return "no headers";
              }

              @Override
              public String decodeWithHeaders(
                  byte[] array,
                  int offset,
                  int length,
                  RecordAttributes attributes,
                  boolean isKey) {
                if (!isKey && isFailing.get()) {
                  throw new IllegalStateException("no registry");
                }
                var decoder =
                    (WholeRecordDecoder<TopicRecord<byte[], byte[]>>)
                        Formats.sourceRecords(Formats.bytes(), Formats.bytes()).createDecoder();
                return decoder
                    .decodeRecord(null, 0, 0, 0, attributes)
                    .findHeader(isKey ? "key" : "value")
                    .orElseThrow();
              }
            };
    var rows = new TableRows<>(new TableNode<>("table", headerFormat, headerFormat));
    rows.setDefersFailures(true);
    List<RecordHeader> headers =
        List.of(RecordHeader.of("key", "k"), RecordHeader.of("value", "v"));
    rows.applyRecord("0", 0, 0, new byte[1], RecordAttributes.of(new byte[1], headers), null);
    isFailing.set(false);

    assertThat(rows.decodeDeferredRows()).isEmpty();
    assertThat(rows.get("k")).isEqualTo("v");
  }

  @Test
  void countsTheObjectsOfARowThatAreLargerThanItsEncoding() {
    record Zone(String prefix, List<Integer> days) {}
    SourceFormat<List<Zone>> format =
        Formats.text()
            .map(text -> text.chars().mapToObj(c -> new Zone("T" + c, List.of(c))).toList());
    var rows = new TableRows<>(new TableNode<>("table", Formats.text(), format));

    rows.applyRecord("0", 0, 0, new byte[500], RecordAttributes.of(new byte[1], List.of()), null);

    assertThat(rows.getSizeBytes())
        .as("a record, a string and a list each")
        .isGreaterThan(500 * 80);
  }

  @Test
  void limitsWhatARowWithACycleCounts() {
    List<Object> cycle = new ArrayList<>();
    cycle.add(cycle);
    var rows =
        new TableRows<>(new TableNode<>("table", Formats.text(), Formats.text().map(_ -> cycle)));

    rows.applyRecord("0", 0, 0, new byte[10], RecordAttributes.of(new byte[1], List.of()), null);

    assertThat(rows.getSizeBytes()).isEqualTo(160 + 1 + 10 * 128);
  }
}
