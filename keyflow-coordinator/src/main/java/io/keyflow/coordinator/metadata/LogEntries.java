package io.keyflow.coordinator.metadata;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.level.FeatureLevel;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.io.IOException;

/** The versioned framing of a command in the log. See docs/formats/coordinator.md. */
public final class LogEntries {
  /**
   * No Protocol Buffers message starts with this byte. Release 0.1.0, whose entries are bare
   * messages, therefore stops at a versioned entry instead of ignoring its new fields.
   */
  private static final byte VERSION_MARKER = 0;

  private static final int HEADER_BYTES = 2;

  private LogEntries() {}

  public static byte[] encodeCommand(MetadataCommand command, FeatureLevel level) {
    byte[] header = {VERSION_MARKER, (byte) level.metadataFormat()};
    return ByteString.copyFrom(header).concat(command.toByteString()).toByteArray();
  }

  public static MetadataCommand decodeCommand(byte[] entry) throws IOException {
    if (entry.length < HEADER_BYTES || entry[0] != VERSION_MARKER) {
      return MetadataCommand.parseFrom(entry);
    }
    checkFormatVersion("A log entry", Byte.toUnsignedInt(entry[1]));
    return MetadataCommand.parser().parseFrom(entry, HEADER_BYTES, entry.length - HEADER_BYTES);
  }

  static void checkFormatVersion(String subject, int version) throws IOException {
    int maxVersion = FeatureLevels.getHighestLevel().metadataFormat();
    if (version < 1 || version > maxVersion) {
      throw new IOException(
          "%s has format version %d, expected 1 to %d. Run the Keyflow version that wrote it."
              .formatted(subject, version, maxVersion));
    }
  }
}
