package io.keyflow.api.connector;

/**
 * A position with the evidence that the split still has the records that were read before it.
 * Checkpoints store both.
 *
 * @param fingerprint short text that only the connector interprets, such as Kafka's leader epochs;
 *     empty if there is none. It may have been taken at another offset of the same split, so it
 *     should contain its own offset.
 * @param regainFingerprint a fingerprint from a later offset, up to which the records are being
 *     read again; empty if there is none. A reader can use it to refuse other records.
 */
public record ResumePosition(SplitPosition position, String fingerprint, String regainFingerprint) {
  /** Creates a position without a {@code regainFingerprint}. */
  public ResumePosition(SplitPosition position, String fingerprint) {
    this(position, fingerprint, "");
  }

  /** Returns a position without a fingerprint. */
  public static ResumePosition of(SplitPosition position) {
    return new ResumePosition(position, "");
  }
}
