package io.keyflow.testsupport.connector;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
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
