package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The stored form of a block: length-prefixed LZ4 chunks. Every chunk but the last holds {@link
 * #CHUNK_SIZE_BYTES} uncompressed bytes, so that reading and writing need bounded memory.
 * Thread-safe.
 */
final class BlockCodec {
  static final int CHUNK_SIZE_BYTES = 256 << 10;

  /** An upper bound in the LZ4 block format, where one byte extends a match by at most 255. */
  static final int MAX_COMPRESSION_RATIO = 255;

  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private BlockCodec() {}

  /** Decompresses the next chunk of {@code stored}, or throws {@link DecodeException}. */
  static void decompressChunk(
      ByteReader stored, byte[] destination, int offset, int expectedLength) {
    int storedLength = stored.readInt();
    int actualLength;
    try {
      actualLength =
          DECOMPRESSOR.decompress(
              stored.getArray(),
              stored.skipBytes(storedLength),
              storedLength,
              destination,
              offset,
              expectedLength);
    } catch (LZ4Exception e) {
      throw new DecodeException("An LZ4 chunk of %d bytes is malformed".formatted(storedLength), e);
    }
    if (actualLength != expectedLength) {
      throw new DecodeException(
          "An LZ4 chunk has %d bytes, expected %d".formatted(actualLength, expectedLength));
    }
  }
}
