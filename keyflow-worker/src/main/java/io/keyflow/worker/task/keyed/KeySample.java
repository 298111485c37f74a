package io.keyflow.worker.task.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.operators.record.RecordLayout;

/**
 * The key of a sampled record. Its key group and its length distinguish long keys with one prefix.
 *
 * @param text the key, or a prefix of whole characters if it is truncated
 */
public record KeySample(String text, int keyGroup, int keyLength) {
  private static final int MAX_TEXT_BYTES = 256;

  /** Reads the key of the record that starts at {@code position}. */
  static KeySample readSample(byte[] batch, int position) {
    int keyStart = position + RecordLayout.HEADER_BYTES;
    int keyLength = RecordLayout.getKeyLength(batch, position);
    int textLength = Math.min(keyLength, MAX_TEXT_BYTES);
    while (textLength < keyLength && isContinuationByte(batch[keyStart + textLength])) {
      textLength--;
    }
    return new KeySample(
        new String(batch, keyStart, textLength, UTF_8),
        RecordLayout.getKeyGroup(batch, position),
        keyLength);
  }

  public boolean isTruncated() {
    return keyLength > MAX_TEXT_BYTES;
  }

  private static boolean isContinuationByte(byte utf8Byte) {
    return (utf8Byte & 0xC0) == 0x80;
  }
}
