package io.keyflow.avro;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import org.apache.avro.Schema;

/** Confluent's framing omits Avro's length prefix if the whole schema is {@code bytes}. */
final class BytesFraming {
  private BytesFraming() {}

  static <T> SourceFormat<T> adaptFormat(Schema schema, SourceFormat<T> format) {
    if (schema.getType() != Schema.Type.BYTES) {
      return format;
    }
    return () -> {
      RecordDecoder<T> decoder = format.createDecoder();
      return (array, offset, length) -> {
        var avro = new ByteWriter();
        avro.writeSignedVarLong(length);
        avro.writeBytes(array, offset, length);
        return decoder.decode(avro.getArray(), 0, avro.getPosition());
      };
    };
  }

  static <T> ValueEncoder<T> adaptEncoder(Schema schema, ValueEncoder<T> encoder) {
    if (schema.getType() != Schema.Type.BYTES) {
      return encoder;
    }
    return (value, output) -> {
      var avro = new ByteWriter();
      encoder.encode(value, avro);
      var input = new ByteReader(avro.getArray());
      int length = Math.toIntExact(input.readSignedVarLong());
      output.writeBytes(avro.getArray(), input.getPosition(), length);
    };
  }
}
