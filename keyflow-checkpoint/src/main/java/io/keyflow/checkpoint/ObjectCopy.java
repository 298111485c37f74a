package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.CorruptCheckpointException.checkField;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.checkpoint.CheckpointObjectReader.RangeSource;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.io.IOException;
import java.io.InputStream;

/**
 * The format in which a worker keeps its own blocks of a checkpoint object on its disk (K12): those
 * blocks, their index, and a trailer that identifies the object.
 */
public final class ObjectCopy {
  /** The magic number is "KFCC" in little-endian order. */
  private static final FileFraming FRAMING = new FileFraming(0x4343464B, 1);

  private static final int TRAILER_BYTES = 24;

  private ObjectCopy() {}

  /** Returns a reader of the copy, after verifying that it is complete and of {@code object}. */
  public static CheckpointObjectReader openCopy(
      CheckpointObject object, RangeSource copy, long copySizeBytes) throws IOException {
    long trailerOffset = Math.max(0, copySizeBytes - TRAILER_BYTES);
    byte[] bytes;
    try (InputStream input = copy.openRange(trailerOffset, TRAILER_BYTES)) {
      bytes = input.readAllBytes();
    }
    checkField(object.getName(), "the size of the copy's trailer", bytes.length, TRAILER_BYTES);
    ByteReader trailer = FRAMING.openFile(object.getName(), bytes);
    checkField(
        object.getName(),
        "the checksum of the copied object's name",
        trailer.readInt(),
        computeNameChecksum(object.getName()));
    var reader =
        new CheckpointObjectReader(
            copy,
            object.toBuilder()
                .setIndexOffset(trailer.readLong())
                .setSizeBytes(trailerOffset)
                .build(),
            null);
    reader.readIndex();
    return reader;
  }

  static byte[] encodeTrailer(String objectName, long indexOffset) {
    ByteWriter writer = FRAMING.startFile();
    writer.writeInt(computeNameChecksum(objectName));
    writer.writeLong(indexOffset);
    return FRAMING.finishFile(writer);
  }

  private static int computeNameChecksum(String objectName) {
    byte[] name = objectName.getBytes(UTF_8);
    return Checksums.computeCrc32c(name, name.length);
  }
}
