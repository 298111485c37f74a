package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the segments of a checkpoint are in its store.
 *
 * @param generation the ID of the restore that has copied segments into the store, or 0. A restore
 *     thus never writes a name that retention may be deleting (K4)
 */
public record SegmentDirectory(String clusterId, long generation) {
  private static final Pattern OBJECT_NAME =
      Pattern.compile("segments/([^/]+)/([0-9]{12,18})/([0-9a-f]{32})\\.segment");

  /** The location and the ID in an object's name. */
  record ParsedName(SegmentDirectory directory, SegmentId id) {}

  public static SegmentDirectory of(Manifest manifest) {
    return new SegmentDirectory(manifest.getClusterId(), manifest.getSegmentGeneration());
  }

  /** Returns the prefix of all generations of {@code clusterId}. */
  public static String getClusterPrefix(String clusterId) {
    return "segments/" + clusterId + "/";
  }

  /** Returns empty unless {@code name} is that of a segment. */
  static Optional<ParsedName> parseObjectName(String name) {
    Matcher matcher = OBJECT_NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new ParsedName(
                new SegmentDirectory(
                    requireNonNull(matcher.group(1)),
                    Long.parseLong(requireNonNull(matcher.group(2)))),
                SegmentId.parse(requireNonNull(matcher.group(3)))))
        : Optional.empty();
  }

  public String getPrefix() {
    return getClusterPrefix(clusterId) + String.format(Locale.ROOT, "%012d/", generation);
  }

  public String getObjectName(SegmentId id) {
    return getPrefix() + id.getObjectId() + ".segment";
  }

  /** Blocks until it has read and verified a whole segment. */
  public byte[] readSegment(CheckpointStore store, SegmentId id, int sizeBytes) throws IOException {
    byte[] bytes = readRange(store, id, 0, sizeBytes);
    try {
      SegmentFormat.verifySegment(id, bytes);
    } catch (CorruptSegmentException e) {
      throw new CorruptCheckpointException(getObjectName(id), e);
    }
    return bytes;
  }

  /** Blocks until it has read and verified a whole object, which may be a pack. */
  byte[] readObject(CheckpointStore store, SegmentId id, int sizeBytes) throws IOException {
    byte[] bytes = readRange(store, id, 0, sizeBytes);
    try {
      SegmentFormat.verifyObject(id, bytes);
    } catch (CorruptSegmentException e) {
      throw new CorruptCheckpointException(getObjectName(id), e);
    }
    return bytes;
  }

  /**
   * Blocks until it has read exactly {@code length} bytes, which it does not verify. {@code offset}
   * counts from the start of the segment.
   */
  public byte[] readRange(CheckpointStore store, SegmentId id, int offset, int length)
      throws IOException {
    String name = getObjectName(id);
    try (InputStream input = store.openRange(name, (long) id.packOffset() + offset, length)) {
      var bytes = new byte[Math.clamp(length, 0, SegmentFormat.MAX_SEGMENT_BYTES)];
      CorruptCheckpointException.checkField(
          name,
          "the length of the range at offset " + offset,
          input.readNBytes(bytes, 0, bytes.length),
          length);
      return bytes;
    }
  }
}
