package io.keyflow.api.format;

import io.keyflow.api.connector.RecordAttributes;
import java.util.function.Function;

/** The encoding of a source's records. Implementations are immutable and shared by all threads. */
@FunctionalInterface
public interface SourceFormat<T> {
  /** Returns a decoder for use by one thread at a time. */
  RecordDecoder<T> createDecoder();

  /** Returns the format that applies {@code mapper} to each result, such as a structured key. */
  default <R> SourceFormat<R> map(Function<T, R> mapper) {
    return () -> {
      RecordDecoder<T> decoder = createDecoder();
      if (decoder instanceof WholeRecordDecoder<T> whole) {
        return (WholeRecordDecoder<R>)
            (array, offset, length, timestamp, attributes) ->
                mapper.apply(whole.decodeRecord(array, offset, length, timestamp, attributes));
      }
      return new RecordDecoder<R>() {
        @Override
        public R decode(byte[] array, int offset, int length) {
          return mapper.apply(decoder.decode(array, offset, length));
        }

        @Override
        public R decodeWithHeaders(
            byte[] array, int offset, int length, RecordAttributes attributes, boolean isKey) {
          return mapper.apply(decoder.decodeWithHeaders(array, offset, length, attributes, isKey));
        }
      };
    };
  }
}
