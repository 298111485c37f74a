package io.keyflow.api.connector;

/**
 * A split and a position in it.
 *
 * @param splitId stable and unique within the source, and shown to operators, such as {@code
 *     scans-3}
 * @param identity distinguishes a split from a later one with the same ID, such as a Kafka topic ID
 * @param offset the offset of the next record to read
 */
public record SplitPosition(String splitId, String identity, long offset) {
  public SplitPosition withOffset(long newOffset) {
    return new SplitPosition(splitId, identity, newOffset);
  }
}
