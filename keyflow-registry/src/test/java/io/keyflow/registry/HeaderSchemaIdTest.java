package io.keyflow.registry;

import static io.keyflow.testsupport.connector.FormatCalls.decodeRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeaderSchemaIdTest {
  @AutoClose private final FakeSchemaRegistry server = new FakeSchemaRegistry();
  private final AtomicLong nowNanos = new AtomicLong();
  private final SchemaRegistry registry =
      SchemaRegistry.of(server.getUrl()).withClock(nowNanos::get);
  private final int prefixId = server.addSchema("value", "AVRO", "prefix");

  /** Returns the schema's text and the length of the payload. */
  private final SourceFormat<String> format =
      SchemaRegistry.frameFormatBySchemaId(
          id -> {
            String text = registry.fetchSchema(id, "AVRO").text();
            return () -> (_, _, length) -> text + " " + length;
          });

  HeaderSchemaIdTest() throws IOException {}

  @Test
  void prefersTheHeaderToBytesThatResembleAPrefix() {
    byte[] guid = FakeSchemaRegistry.encodeGuidHeader(server.addSchema("value", "AVRO", "header"));

    assertThat(decodeValue(new RecordHeader("__value_schema_id", guid))).isEqualTo("header 5");
    assertThat(decodeValue(new RecordHeader("__value_schema_id", null))).isEqualTo("prefix 0");
    assertThat(decodeValue(new RecordHeader("__key_schema_id", guid))).isEqualTo("prefix 0");
  }

  @Test
  void rejectsARecordOnlyOnceItsGuidHasStayedUnknown() {
    var header = new RecordHeader("__value_schema_id", FakeSchemaRegistry.encodeGuidHeader(7));
    assertThatThrownBy(() -> decodeValue(header)).isInstanceOf(IllegalStateException.class);

    nowNanos.addAndGet(Duration.ofSeconds(10).toNanos());

    assertThatThrownBy(() -> decodeValue(header))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("00000000-0000-0001-0000-000000000007");
  }

  @ParameterizedTest
  @CsvSource({
    "__value_schema_id, '', __value_schema_id has 0 bytes",
    "__value_schema_id, 0100000001, __value_schema_id has 5 bytes",
    "apicurio.value.globalId, 01, expected a 64-bit ID",
    "apicurio.value.contentId, 0000000000000001, /apis/ccompat/VERSION",
    "apicurio.value.artifactId, 41, expected apicurio.value.globalId",
    "apicurio.value.encoding, 4a534f4e, expected the text BINARY"
  })
  void rejectsAnUnusableHeaderByName(String name, String hex, String expectedCause) {
    assertThatThrownBy(() -> decodeValue(new RecordHeader(name, HexFormat.of().parseHex(hex))))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining(expectedCause);
  }

  private @Nullable String decodeValue(RecordHeader header) {
    byte[] value = FakeSchemaRegistry.frameRecord(prefixId, new byte[0]);
    return decodeRecord(Formats.bytes(), format, new byte[0], value, header).value();
  }
}
