package io.keyflow.worker.cache;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.checkpoint.FileFraming;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.control.CacheContents;
import io.keyflow.runtime.disk.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The files of the checkpoint cache. A copy has the name of its object. Every method may block.
 *
 * <p>Thread ownership: one task of the {@link WriteQueue} at a time.
 *
 * <p>Invariant: no write takes the copies beyond their size limit, or the disk into its reserve.
 */
final class CacheDirectory {
  private static final String CONTENTS_NAME = "checkpoint-contents";

  /** The magic number is "KFCK" in little-endian order. */
  private static final FileFraming CONTENTS_FRAMING = new FileFraming(0x4B43464B, 1);

  private static final int MAX_CONTENTS_BYTES = 64 << 20;

  /** Segments and logs need the last tenth of a disk more than this cache does. */
  private static final int DISK_BYTES_PER_RESERVED_BYTE = 10;

  private static final long MAX_RESERVED_BYTES = 8L << 30;

  private static final class Copy {
    private long sizeBytes;

    /** The share of the object's blocks that the latest snapshot still needs. */
    private double neededFraction = 1;
  }

  private final Disk disk;

  /** In checkpoint order. */
  private final Map<String, Copy> copies = new TreeMap<>();

  private boolean isListed;
  private long limitBytes;
  private long spaceLimitBytes;
  private volatile long usedBytes;

  CacheDirectory(Disk disk) {
    this.disk = disk;
  }

  /** Returns the free space outside the reserve, which is negative within it. */
  static long measureAvailableBytes(Disk disk) throws IOException {
    Disk.Space space = disk.measureSpace();
    return space.freeBytes()
        - Math.min(MAX_RESERVED_BYTES, space.totalBytes() / DISK_BYTES_PER_RESERVED_BYTE);
  }

  /** Any thread may call this method. */
  long getUsedBytes() {
    return usedBytes;
  }

  Optional<CacheContents> readContents() throws IOException {
    try {
      ByteReader payload =
          CONTENTS_FRAMING.openFile(
              CONTENTS_NAME, disk.readRange(CONTENTS_NAME, 0, MAX_CONTENTS_BYTES));
      int start = payload.getPosition();
      return Optional.of(
          CacheContents.parseFrom(
              Arrays.copyOfRange(payload.getArray(), start, start + payload.getRemaining())));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  void writeContents(CacheContents contents) throws IOException {
    ByteWriter writer = CONTENTS_FRAMING.startFile();
    writer.writeBytes(contents.toByteArray());
    byte[] bytes = CONTENTS_FRAMING.finishFile(writer);
    String temporaryName = CONTENTS_NAME + ".tmp";
    disk.deleteFile(temporaryName);
    disk.writeRange(temporaryName, 0, bytes, 0, bytes.length);
    disk.renameFile(temporaryName, CONTENTS_NAME);
  }

  /**
   * Starts an empty copy. Only {@link #retainCopies} lowers the size limit, because the state's
   * size is not known during a restore.
   */
  void startCopy(String name, long minLimitBytes) throws IOException {
    listCopies();
    limitBytes = Math.max(limitBytes, minLimitBytes);
    spaceLimitBytes = usedBytes + measureAvailableBytes(disk);
    deleteCopy(name);
    copies.put(name, new Copy());
  }

  /** Appends to a copy, unless it has been deleted. Deletes the least useful copies for room. */
  void appendBytes(String name, byte[] array, int length) throws IOException {
    while (copies.containsKey(name) && usedBytes + length > Math.min(limitBytes, spaceLimitBytes)) {
      deleteLeastNeededCopy();
    }
    Copy copy = copies.get(name);
    if (copy != null) {
      long position = copy.sizeBytes;
      addSize(copy, length);
      disk.writeRange(name, position, array, 0, length);
    }
  }

  void deleteCopy(String name) throws IOException {
    Copy copy = copies.get(name);
    if (copy != null) {
      disk.deleteFile(name);
      copies.remove(name);
      addSize(copy, -copy.sizeBytes);
    }
  }

  /** Deletes the copies that are neither in {@code neededFractions} nor newer than those. */
  void retainCopies(Map<String, Double> neededFractions, Predicate<String> isNewer, long limitBytes)
      throws IOException {
    listCopies();
    this.limitBytes = limitBytes;
    copies.forEach((name, copy) -> copy.neededFraction = neededFractions.getOrDefault(name, 1.0));
    for (String name : List.copyOf(copies.keySet())) {
      if (!neededFractions.containsKey(name) && !isNewer.test(name)) {
        deleteCopy(name);
      }
    }
    while (usedBytes > limitBytes) {
      deleteLeastNeededCopy();
    }
  }

  /** Of equally needed copies, the oldest is deleted. */
  private void deleteLeastNeededCopy() throws IOException {
    deleteCopy(
        Collections.min(
                copies.entrySet(),
                Comparator.comparingDouble(entry -> entry.getValue().neededFraction))
            .getKey());
  }

  private void listCopies() throws IOException {
    if (!isListed) {
      for (Disk.FileInfo file : disk.listFiles(ObjectNames.ROOT_PREFIX)) {
        addSize(copies.computeIfAbsent(file.name(), _ -> new Copy()), file.sizeBytes());
      }
      limitBytes = usedBytes;
      isListed = true;
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer at a time.
  private void addSize(Copy copy, long sizeBytes) {
    copy.sizeBytes += sizeBytes;
    usedBytes += sizeBytes;
  }
}
