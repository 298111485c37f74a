package io.keyflow.avro;

import static io.keyflow.testsupport.connector.FakeSchemaRegistry.frameRecord;
import static io.keyflow.testsupport.connector.FormatCalls.decodeRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.registry.SchemaRegistry;
import io.keyflow.testsupport.connector.FakeSchemaRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DatumAllocationTest {
  @AutoClose private final FakeSchemaRegistry server = new FakeSchemaRegistry();
  private final SchemaRegistry registry = SchemaRegistry.of(server.getUrl());

  DatumAllocationTest() throws IOException {}

  @Test
  void rejectsACorruptCountOfNullsWithoutAllocatingIt() {
    int schemaId =
        server.addSchema("scans-value", "AVRO", "{\"type\":\"array\",\"items\":\"null\"}");
    SourceFormat<Object> format = AvroFormats.createDatumFormat(registry, GenericDatumReader::new);
    assertThat(decodeRecord(format, frameRecord(schemaId, new byte[1]))).isNotNull();
    // A count of 2^22, the end of the array, and one excess byte.
    byte[] record = frameRecord(schemaId, HexFormat.of().parseHex("808080040000"));
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> decodeRecord(format, record)).isInstanceOf(DecodeException.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .as("bytes allocated for a corrupt count")
        .isLessThan(8 << 20);
  }
}
