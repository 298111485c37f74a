package io.keyflow.protobuf;

import static io.keyflow.testsupport.connector.FormatCalls.decodeRecord;
import static io.keyflow.testsupport.connector.FormatCalls.encodeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Message;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.protobuf.ScanMessages.Scan;
import io.keyflow.protobuf.ScanMessages.ScanBatch;
import io.keyflow.registry.SchemaRegistry;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufFormatsTest {
  private static final Scan SCAN = Scan.newBuilder().setParcelId("A").setScanId(7).build();

  @AutoClose private final FakeSchemaRegistry server = new FakeSchemaRegistry();
  private final SchemaRegistry registry = SchemaRegistry.of(server.getUrl());
  private final int schemaId = addSchema(ScanMessages.getDescriptor().toProto());
  private final SourceFormat<Scan> format =
      ProtobufFormats.createFormat(registry, Scan.getDefaultInstance());

  ProtobufFormatsTest() throws IOException {}

  @Test
  void readsAndWritesTheIndexesOfTheFirstAndOfANestedMessage() {
    assertRoundTrip(SCAN, "00" + "0a01411007");
    assertRoundTrip(ScanBatch.Summary.newBuilder().setFacility("F").build(), "040200" + "0a0146");
    assertThat(server.getRequests()).contains("GET /schemas/ids/100001?format=serialized");
  }

  @Test
  void readsALaterVersionWithAnotherIndexAndAnUnknownField() {
    int laterId =
        addSchema(
            ScanMessages.getDescriptor().toProto().toBuilder()
                .addMessageType(0, DescriptorProto.newBuilder().setName("Added"))
                .build());

    assertThat(decodeRecord(format, frameHex(laterId, "0202" + "0a0141" + "7801")).getParcelId())
        .isEqualTo("A");
  }

  @ParameterizedTest
  @CsvSource({
    "0402000a0146, not carrier.Scan",
    "000a05, not a valid carrier.Scan",
    "01, message indexes",
    "'', Cannot read"
  })
  void rejectsAnotherMessageTypeAndInvalidBytes(String hex, String expectedCause) {
    assertThatThrownBy(() -> decodeRecord(format, frameHex(schemaId, hex)))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"ABCD", "BDFH"})
  void rejectsAnUncheckedRecordWithoutIndexes(String parcelId) {
    byte[] record =
        FakeSchemaRegistry.frameRecord(
            schemaId, SCAN.toBuilder().setParcelId(parcelId).build().toByteArray());

    assertThatThrownBy(() -> decodeRecord(ProtobufFormats.createUncheckedFormat(SCAN), record))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("message indexes");
  }

  @Test
  void readsAndWritesMessagesWithoutAPrefix() {
    assertThat(decodeRecord(ProtobufFormats.createFormat(SCAN), SCAN.toByteArray()))
        .isEqualTo(SCAN);
    assertThat(encodeValue(ProtobufFormats.createEncoder(), SCAN)).isEqualTo(SCAN.toByteArray());
  }

  @Test
  void readsTheSchemaIdAndTheIndexesFromAHeader() {
    var first =
        new RecordHeader(
            "__value_schema_id", FakeSchemaRegistry.encodeGuidHeader(schemaId, (byte) 0));
    var nested = new RecordHeader("__value_schema_id", frameHex(schemaId, "040200"));
    var apicurio = new RecordHeader("apicurio.value.globalId", new byte[8]);

    assertThat(decodeScan(format, first)).isEqualTo(SCAN);
    assertThat(decodeScan(ProtobufFormats.createUncheckedFormat(SCAN), first)).isEqualTo(SCAN);
    assertThatThrownBy(() -> decodeScan(format, nested))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("not carrier.Scan");
    assertThatThrownBy(() -> decodeScan(format, apicurio))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining("Apicurio");
  }

  private static @Nullable Scan decodeScan(SourceFormat<Scan> scanFormat, RecordHeader header) {
    return decodeRecord(Formats.bytes(), scanFormat, new byte[0], SCAN.toByteArray(), header)
        .value();
  }

  private <T extends Message> void assertRoundTrip(T message, String hex) {
    byte[] expected = frameHex(schemaId, hex);
    assertThat(
            encodeValue(ProtobufFormats.createEncoder(registry, "scans-value", message), message))
        .isEqualTo(expected);
    assertThat(decodeRecord(ProtobufFormats.createFormat(registry, message), expected))
        .isEqualTo(message);
    assertThat(decodeRecord(ProtobufFormats.createUncheckedFormat(message), expected))
        .isEqualTo(message);
  }

  private int addSchema(FileDescriptorProto file) {
    return server.addSchema(
        "scans-value", "PROTOBUF", Base64.getEncoder().encodeToString(file.toByteArray()));
  }

  private static byte[] frameHex(int id, String hex) {
    return FakeSchemaRegistry.frameRecord(id, HexFormat.of().parseHex(hex));
  }
}
