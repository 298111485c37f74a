package io.keyflow.worker.segment;

import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.runtime.disk.Disk;
import java.util.Optional;

/**
 * How much of the disk the segments take. Other data counts only by the free space that it leaves,
 * so a large disk that is nearly full of other files still has room.
 *
 * @param cachedBytes the size of the segment files
 * @param missingBytes the size of the segments that the worker needs and its disk lacks
 */
record DiskUsage(Disk.Space space, long cachedBytes, long missingBytes) {
  static final DiskUsage UNKNOWN = new DiskUsage(new Disk.Space(0, Long.MAX_VALUE / 4), 0, 0);

  private static final double WARNING_RATIO = 0.8;
  private static final long MAX_RESERVED_BYTES = 1L << 30;

  /** Returns what segments may still take. The rest is left to logs and to other programs. */
  long getAvailableBytes() {
    return Math.max(0, space.freeBytes() - Math.min(MAX_RESERVED_BYTES, space.totalBytes() / 20));
  }

  /** Returns the needed share of the room for segments. From 1 on, no more keys become cold. */
  double getRatio() {
    long neededBytes = cachedBytes + missingBytes;
    return getAvailableBytes() == 0
        ? Math.max(1, (double) neededBytes / Math.max(1, cachedBytes))
        : (double) neededBytes / (cachedBytes + getAvailableBytes());
  }

  boolean isFilling() {
    return getRatio() >= WARNING_RATIO;
  }

  boolean isFull() {
    return getRatio() >= 1;
  }

  Optional<WaitCondition> describeShortage() {
    if (!isFilling()) {
      return Optional.empty();
    }
    String consequence =
        isFull()
            ? "No more keys move to it, so input pauses once the memory is full"
            : "Once it is full, no more keys move to it";
    return Optional.of(
        WaitCondition.newBuilder()
            .setKind(WaitCondition.Kind.KIND_DISK_FILLING)
            .setMessage(
                "The disk of node.data-directory has room for %d MiB of cold keys, and needs %d MiB. %s. Free or enlarge it, or add a worker."
                    .formatted(
                        (cachedBytes + getAvailableBytes()) >> 20,
                        (cachedBytes + missingBytes) >> 20,
                        consequence))
            .build());
  }
}
