package io.keyflow.checkpoint;

import java.util.zip.CRC32C;

/** The checksum of blocks, indexes and manifests. */
final class Checksums {
  private Checksums() {}

  static int computeCrc32c(byte[] array, int length) {
    var checksum = new CRC32C();
    checksum.update(array, 0, length);
    return (int) checksum.getValue();
  }
}
