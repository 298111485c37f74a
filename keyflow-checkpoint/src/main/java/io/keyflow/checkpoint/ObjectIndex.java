package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.CorruptCheckpointException.checkField;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes and decodes the footer of a checkpoint object, which lists its blocks in offset order.
 */
final class ObjectIndex {
  /** The magic number is "KFCO" in little-endian order. */
  static final FileFraming FRAMING = new FileFraming(0x4F43464B, 3);

  private static final List<BlockEntry.Kind> KINDS = List.of(BlockEntry.Kind.values());

  private ObjectIndex() {}

  static byte[] encodeIndex(long checkpointId, List<BlockEntry> entries, long indexOffset) {
    ByteWriter writer = FRAMING.startFile();
    writer.writeLong(checkpointId);
    List<String> names = entries.stream().map(BlockEntry::name).distinct().toList();
    writer.writeVarInt(names.size());
    names.forEach(writer::writeString);
    writer.writeVarInt(entries.size());
    for (BlockEntry entry : entries) {
      writer.writeByte(entry.kind().code);
      writer.writeVarInt(names.indexOf(entry.name()));
      writer.writeVarInt(entry.keyGroup());
      if (entry.kind() == BlockEntry.Kind.OUTPUT) {
        writer.writeVarLong(entry.barrierCheckpointId());
      }
      writer.writeVarInt(entry.storedSizeBytes());
      writer.writeVarInt(entry.rawSizeBytes());
      writer.writeInt(entry.checksum());
    }
    writer.writeLong(indexOffset);
    return FRAMING.finishFile(writer);
  }

  /** Decodes the index and verifies that it belongs to {@code object}. */
  static List<BlockEntry> decodeIndex(CheckpointObject object, byte[] bytes)
      throws CorruptCheckpointException {
    String objectName = object.getName();
    ByteReader reader = FRAMING.openFile(objectName, bytes);
    boolean hasBarriers = FileFraming.readVersion(bytes) > 1;
    try {
      checkField(objectName, "the checkpoint ID", reader.readLong(), object.getCheckpointId());
      List<String> names = new ArrayList<>();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        names.add(reader.readString());
      }
      List<BlockEntry> entries = new ArrayList<>();
      long offset = 0;
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        BlockEntry entry =
            decodeEntry(reader, names, offset, object.getCheckpointId(), hasBarriers);
        entries.add(entry);
        offset = entry.getEndOffset();
      }
      checkField(objectName, "the total block size", offset, object.getIndexOffset());
      checkField(objectName, "the index offset", reader.readLong(), object.getIndexOffset());
      return List.copyOf(entries);
    } catch (DecodeException e) {
      throw new CorruptCheckpointException(objectName, e);
    }
  }

  private static BlockEntry decodeEntry(
      ByteReader reader, List<String> names, long offset, long checkpointId, boolean hasBarriers) {
    BlockEntry.Kind kind = decodeKind(reader.readByte());
    String name = names.get(readBoundedInt(reader, "name index", names.size() - 1));
    int keyGroup = readBoundedInt(reader, "key group", Short.MAX_VALUE);
    long barrierCheckpointId =
        hasBarriers && kind == BlockEntry.Kind.OUTPUT ? reader.readVarLong() : checkpointId;
    if (barrierCheckpointId < 0 || barrierCheckpointId > checkpointId) {
      throw new DecodeException(
          "The barrier of an index entry is %d, expected 0..%d"
              .formatted(barrierCheckpointId, checkpointId));
    }
    int storedSizeBytes = readBoundedInt(reader, "stored size", Integer.MAX_VALUE);
    int rawSizeBytes =
        readBoundedInt(
            reader, "raw size", (long) storedSizeBytes * BlockCodec.MAX_COMPRESSION_RATIO);
    return new BlockEntry(
        kind,
        name,
        keyGroup,
        barrierCheckpointId,
        offset,
        storedSizeBytes,
        rawSizeBytes,
        reader.readInt());
  }

  private static BlockEntry.Kind decodeKind(byte code) {
    for (BlockEntry.Kind kind : KINDS) {
      if (kind.code == code) {
        return kind;
      }
    }
    throw new DecodeException("An index entry has the unknown block kind " + code);
  }

  private static int readBoundedInt(ByteReader reader, String field, long maximum) {
    int value = reader.readVarInt();
    if (value < 0 || value > maximum) {
      throw new DecodeException(
          "The %s of an index entry is %d, expected 0..%d".formatted(field, value, maximum));
    }
    return value;
  }
}
