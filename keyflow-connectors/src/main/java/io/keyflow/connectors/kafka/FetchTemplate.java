package io.keyflow.connectors.kafka;

/**
 * The encoded fetch of one partition, in which only the wait and the offset change. It finds both
 * fields by comparing encodings, so it works with every version that the library can write.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class FetchTemplate {
  @FunctionalInterface
  interface Encoder {
    EncodedRequest encodeFetch(int waitMillis, long offset);
  }

  private final EncodedRequest request;
  private final int waitIndex;
  private final int offsetIndex;

  FetchTemplate(Encoder encoder) {
    request = encoder.encodeFetch(0, 0);
    waitIndex = request.content().mismatch(encoder.encodeFetch(Integer.MAX_VALUE, 0).content());
    offsetIndex = request.content().mismatch(encoder.encodeFetch(0, Long.MAX_VALUE).content());
  }

  /** Overwrites the result of the previous call. */
  EncodedRequest fillRequest(int waitMillis, long offset) {
    request.content().putInt(waitIndex, waitMillis).putLong(offsetIndex, offset);
    return request;
  }
}
