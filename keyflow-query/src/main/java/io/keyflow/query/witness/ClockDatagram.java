package io.keyflow.query.witness;

/**
 * The layout of a clock request and of its reply: five big-endian 64-bit fields. Both have the same
 * size and different types, so a forged sender address causes neither amplification nor a loop.
 */
final class ClockDatagram {
  /** {@code KFCLKRQ1} in ASCII. The digit is the version. */
  static final long REQUEST_TYPE = 0x4b46434c4b525131L;

  /** {@code KFCLKRP1} in ASCII. */
  static final long REPLY_TYPE = 0x4b46434c4b525031L;

  static final int TYPE_OFFSET = 0;

  /** A random number that only the two nodes know. The reply repeats it and the sequence. */
  static final int LINK_ID_OFFSET = 8;

  static final int SEQUENCE_OFFSET = 16;
  static final int BOOT_ID_OFFSET = 24;
  static final int READING_OFFSET = 32;
  static final int SIZE_BYTES = 40;

  /** One more byte than a valid datagram has, so that truncation cannot make one valid. */
  static final int RECEIVE_BUFFER_BYTES = SIZE_BYTES + 1;

  private ClockDatagram() {}
}
