package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds the identity of its split to a rejected record, because a rotated file or a recreated topic
 * reuses the split's name. Immutable.
 */
public final class SplitIdentities {
  /** Cannot occur inside a JSON string, where quotes are escaped. */
  private static final byte[] OFFSET_FIELD = ",\"offset\":".getBytes(UTF_8);

  private final Map<ByteBuffer, ByteBuffer> replacementsByPrefix = new HashMap<>();

  public SplitIdentities(InputPosition input) {
    for (SplitPosition split : input.getSplitsList()) {
      replacementsByPrefix.put(formatPrefix(split, ""), formatPrefix(split, split.getIdentity()));
    }
  }

  /**
   * Changes only a line that starts with its origin. One that was stored, resubmitted or held
   * before does not, because its split's name can have passed to another since.
   */
  public byte[] addIdentity(byte[] line) {
    ByteBuffer prefix = findPrefix(line);
    ByteBuffer replacement = replacementsByPrefix.get(prefix);
    if (replacement == null) {
      return line;
    }
    int suffixLength = line.length - prefix.limit();
    return ByteBuffer.allocate(replacement.limit() + suffixLength)
        .put(replacement.duplicate())
        .put(line, prefix.limit(), suffixLength)
        .array();
  }

  private static ByteBuffer formatPrefix(SplitPosition split, String identity) {
    return findPrefix(
        new RejectedRecordJson()
            .addSplitIdentity(identity)
            .addOrigin(split.getId().getSource(), split.getId().getSplit(), 0)
            .finishJson()
            .getArray());
  }

  /** Returns the bytes before the offset field, or none if {@code line} has no such field. */
  private static ByteBuffer findPrefix(byte[] line) {
    int length = OFFSET_FIELD.length;
    for (int index = 0; index + length <= line.length; index++) {
      if (line[index] == ','
          && Arrays.equals(line, index, index + length, OFFSET_FIELD, 0, length)) {
        return ByteBuffer.wrap(line, 0, index);
      }
    }
    return ByteBuffer.allocate(0);
  }
}
