package io.keyflow.state.cold;

/**
 * The verified record of one cold key, as its segment has it. It takes no more heap than the length
 * of its address, so loads can be limited before they start. Only {@link #decompress} takes more.
 *
 * <p>Thread ownership: immutable.
 */
public final class StoredRecord {
  private final ColdAddress address;
  private final byte[] bytes;

  /**
   * Keeps the {@code bytes} that a ranged read of {@code address} has returned.
   *
   * @throws CorruptSegmentException if they are not the record at that address
   */
  public StoredRecord(ColdAddress address, byte[] bytes) {
    if (!SegmentFormat.isRecordValid(address, bytes)) {
      throw new CorruptSegmentException(
          address.segment(), address.offset(), "the record's checksum does not match");
    }
    this.address = address;
    this.bytes = bytes;
  }

  public ColdAddress getAddress() {
    return address;
  }

  /**
   * Returns the contents, of up to {@link ColdRecord#MAX_CONTENT_BYTES}. Callers keep them only
   * while they use them.
   *
   * @throws CorruptSegmentException if the record is malformed
   */
  public ColdRecord decompress() {
    return ColdRecord.parseVerified(address, bytes, 0);
  }
}
