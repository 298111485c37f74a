package io.keyflow.testsupport.connector;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.format.ValueEncoder;
import io.keyflow.api.format.WholeRecordDecoder;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Calls formats as a worker does: again and again while a schema registry has not replied. */
public final class FormatCalls {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private FormatCalls() {}

  /** Surrounds {@code record} with other bytes, so that a decoder that leaves its range fails. */
  public static <T> T decodeRecord(SourceFormat<T> format, byte[] record) {
    byte[] padded =
        ByteBuffer.allocate(record.length + 2).put((byte) 1).put(record).put((byte) 1).array();
    return retryCall(() -> format.createDecoder().decode(padded, 1, record.length));
  }

  /** Decodes the key and the value of a record with {@code headers}. */
  public static <K, V> TopicRecord<K, V> decodeRecord(
      SourceFormat<K> keyFormat,
      SourceFormat<V> valueFormat,
      byte[] key,
      byte[] value,
      RecordHeader... headers) {
    var decoder =
        (WholeRecordDecoder<TopicRecord<K, V>>)
            Formats.sourceRecords(keyFormat, valueFormat).createDecoder();
    return retryCall(
        () ->
            decoder.decodeRecord(
                value, 0, value.length, 0, RecordAttributes.of(key, List.of(headers))));
  }

  public static <T> byte[] encodeValue(ValueEncoder<T> encoder, T value) {
    return retryCall(
        () -> {
          var output = new ByteWriter();
          encoder.encode(value, output);
          return output.toByteArray();
        });
  }

  private static <T> T retryCall(Supplier<T> call) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        return call.get();
      } catch (UncheckedIOException e) {
        if (System.nanoTime() > deadlineNanos) {
          throw e;
        }
        LockSupport.parkNanos(10_000_000);
      }
    }
  }
}
