package io.keyflow.tests.connectors;

import static io.keyflow.testsupport.connector.FormatCalls.decodeRecord;
import static io.keyflow.testsupport.connector.FormatCalls.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.avro.AvroFormats;
import io.keyflow.cli.Installation;
import io.keyflow.cli.local.FreePorts;
import io.keyflow.registry.SchemaRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the formats against a real registry, which {@code .ci/run} unpacks. */
@Tag("external")
class ApicurioRegistryIT {
  record Scan(String parcelId, Optional<String> note) {}

  @Test
  void registersAndReadsTwoVersionsOfASubject(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    int port = FreePorts.findNodeAddress().port();
    Process server =
        new ProcessBuilder(
                Installation.getJavaExecutable(),
                "-XX:TieredStopAtLevel=1",
                "-Dquarkus.http.host=127.0.0.1",
                "-Dquarkus.http.port=" + port,
                "-jar",
                "target/apicurio/apicurio-registry-app-2.3.1.Final-runner.jar")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("registry.log").toFile())
            .start();
    try {
      // The first calls are retried while the registry starts.
      String url = "http://127.0.0.1:" + port + "/apis/ccompat/v6";
      var registry = SchemaRegistry.of(url);
      Schema first = SchemaBuilder.record("Scan").fields().requiredString("parcelId").endRecord();
      Schema second =
          SchemaBuilder.record("Scan")
              .fields()
              .optionalString("note")
              .requiredString("parcelId")
              .endRecord();
      var plain = new Scan("A", Optional.empty());
      var noted = new Scan("B", Optional.of("n"));
      byte[] firstRecord =
          encodeValue(AvroFormats.createEncoder(registry, "scans-value", first, Scan.class), plain);
      byte[] secondRecord =
          encodeValue(
              AvroFormats.createEncoder(registry, "scans-value", second, Scan.class), noted);
      byte[] jsonRecord =
          encodeValue(
              registry.createJsonEncoder(
                  "json-value",
                  "{\"$schema\":\"http://json-schema.org/draft-07/schema#\",\"type\":\"object\"}",
                  Scan.class),
              noted);
      SourceFormat<Scan> format = AvroFormats.createFormat(registry, Scan.class);

      assertThat(decodeRecord(format, firstRecord)).isEqualTo(plain);
      assertThat(decodeRecord(format, secondRecord)).isEqualTo(noted);
      assertThat(
              encodeValue(
                  AvroFormats.createEncoder(
                      SchemaRegistry.of(url), "scans-value", first, Scan.class),
                  plain))
          .isEqualTo(firstRecord);
      assertThatThrownBy(() -> decodeRecord(format, jsonRecord))
          .isInstanceOf(DecodeException.class)
          .hasMessageContaining("has the type JSON");
      assertThatThrownBy(() -> registry.fetchSchema(999, "AVRO"))
          .hasMessageContaining("does not have");
      byte[] payload = Arrays.copyOfRange(secondRecord, 5, secondRecord.length);
      for (String idName : List.of("globalId", "contentId")) {
        var header =
            new RecordHeader(
                "apicurio.value." + idName, ByteBuffer.allocate(Long.BYTES).putLong(2).array());
        assertThat(decodeRecord(Formats.bytes(), format, new byte[0], payload, header).value())
            .isEqualTo(noted);
      }
    } finally {
      server.destroyForcibly().onExit().join();
    }
  }
}
