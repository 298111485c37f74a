package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.CorruptCheckpointException.checkField;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.ManifestDirectory;
import io.keyflow.protocol.manifest.ManifestSection;
import io.keyflow.protocol.manifest.ParentManifest;
import io.keyflow.protocol.manifest.StageBlocks;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a manifest: a directory, and then sections of objects with neighboring key
 * groups. The manifest of 1,000 workers has several megabytes, of which each worker needs a
 * thousandth. Thread-safe.
 */
record ManifestFile(CheckpointStore store, String name) {
  /** The magic number is "KFMF" in little-endian order. */
  private static final FileFraming FRAMING =
      new FileFraming(0x464D464B, FeatureLevels.getHighestLevel().manifestFormat());

  private static final int FIRST_VERSION_WITH_SECTIONS = 3;
  private static final int SECTION_OBJECT_COUNT = 128;

  /** The magic number, the version, the directory's size and the checksum. */
  private static final int DIRECTORY_FRAMING_BYTES = 4 * Integer.BYTES;

  /** Covers the directory of 1,000 workers, or the whole manifest of a few. */
  private static final int FIRST_READ_BYTES = 32 << 10;

  private static final int MAX_GAP_BYTES = 128 << 10;

  private record Section(long offset, long endOffset, int checksum) {}

  void writeManifest(Manifest manifest) throws IOException {
    // A savepoint or an import copies a manifest of an earlier version, and adds new fields.
    var framing =
        new FileFraming(
            FRAMING.magic(),
            Math.max(manifest.getFormatVersion(), FeatureLevels.getLowestLevel().manifestFormat()));
    ManifestDirectory.Builder directory =
        ManifestDirectory.newBuilder()
            .setSummary(
                Manifest.newBuilder()
                    .setFormatVersion(framing.version())
                    .setCheckpointId(manifest.getCheckpointId())
                    .setStateBytes(manifest.getStateBytes()));
    if (manifest.hasJob()) {
      directory.getSummaryBuilder().setJob(manifest.getJob());
    }
    if (manifest.hasParent()) {
      directory.getSummaryBuilder().setParent(manifest.getParent());
    }
    var sections = new ByteWriter();
    for (ManifestSection section : splitManifest(manifest)) {
      byte[] bytes = section.toByteArray();
      sections.writeBytes(bytes);
      directory.addSections(
          ManifestDirectory.Entry.newBuilder()
              .setKeyGroups(KeyGroupSets.encode(collectKeyGroups(section.getContent())))
              .setSizeBytes(bytes.length)
              .setChecksum(Checksums.computeCrc32c(bytes, bytes.length)));
    }
    byte[] directoryBytes = directory.build().toByteArray();
    ByteWriter head = framing.startFile();
    head.writeInt(directoryBytes.length);
    head.writeBytes(directoryBytes);
    byte[] headBytes = framing.finishFile(head);
    byte[] content = Arrays.copyOf(headBytes, headBytes.length + sections.getPosition());
    System.arraycopy(sections.getArray(), 0, content, headBytes.length, sections.getPosition());
    store.writeObject(name, content);
  }

  /** Like {@link #readManifest}, and merges an entry of the checkpoint log with its parent. */
  Manifest readResolvedManifest(@Nullable BitSet keyGroups) throws IOException {
    Manifest manifest = readManifest(keyGroups);
    if (!manifest.hasParent()) {
      return manifest;
    }
    ParentManifest reference = manifest.getParent();
    Manifest parent = new ManifestFile(store, reference.getName()).readManifest(keyGroups);
    checkField(
        reference.getName(),
        "checkpoint_id",
        parent.getCheckpointId(),
        reference.getCheckpointId());
    return BlockChains.resolveEntry(parent, manifest);
  }

  /**
   * Reads everything if {@code keyGroups} is null, and else at least the summary and their objects.
   */
  Manifest readManifest(@Nullable BitSet keyGroups) throws IOException {
    byte[] head = readRange(0, keyGroups == null ? Long.MAX_VALUE : FIRST_READ_BYTES);
    boolean isWholeFile = keyGroups == null || head.length < FIRST_READ_BYTES;
    long directoryEnd = findDirectoryEnd(head);
    if (!isWholeFile && directoryEnd > head.length) {
      head = readRange(0, directoryEnd);
    }
    ByteReader payload =
        FRAMING.openFile(name, Arrays.copyOf(head, (int) Math.min(head.length, directoryEnd)));
    Manifest manifest;
    if (directoryEnd == Long.MAX_VALUE) {
      manifest = parseMessage(Manifest.parser(), payload);
    } else {
      payload.skipBytes(Integer.BYTES);
      ManifestDirectory directory = parseMessage(ManifestDirectory.parser(), payload);
      manifest =
          mergeSections(
              directory.getSummary(),
              readSections(head, selectSections(directory, directoryEnd, keyGroups)));
    }
    FRAMING.checkVersion(name, "format_version", manifest.getFormatVersion());
    return manifest;
  }

  private static List<ManifestSection> splitManifest(Manifest manifest) {
    List<Integer> indexes =
        IntStream.range(0, manifest.getObjectsCount())
            .boxed()
            .sorted(Comparator.comparingInt(index -> findFirstKeyGroup(manifest.getObjects(index))))
            .toList();
    List<ManifestSection> sections = new ArrayList<>();
    sections.add(
        ManifestSection.newBuilder()
            .setContent(
                manifest.toBuilder().clearObjects().clearJob().clearParent().clearFormatVersion())
            .build());
    for (int start = 0; start < indexes.size(); start += SECTION_OBJECT_COUNT) {
      List<Integer> sectionIndexes =
          indexes.subList(start, Math.min(indexes.size(), start + SECTION_OBJECT_COUNT));
      sections.add(
          ManifestSection.newBuilder()
              .setContent(
                  Manifest.newBuilder()
                      .addAllObjects(sectionIndexes.stream().map(manifest::getObjects).toList()))
              .addAllObjectIndexes(sectionIndexes)
              .build());
    }
    return sections;
  }

  private static int findFirstKeyGroup(CheckpointObject object) {
    for (StageBlocks blocks : object.getStagesList()) {
      if (blocks.getKeyGroups().getRunsCount() > 0) {
        return blocks.getKeyGroups().getRuns(0);
      }
    }
    return Integer.MAX_VALUE;
  }

  private static BitSet collectKeyGroups(Manifest content) {
    var keyGroups = new BitSet();
    for (CheckpointObject object : content.getObjectsList()) {
      for (StageBlocks blocks : object.getStagesList()) {
        KeyGroupSets.listRanges(blocks.getKeyGroups())
            .forEach(range -> keyGroups.set(range.start(), range.end()));
      }
    }
    return keyGroups;
  }

  /**
   * Returns {@code Long.MAX_VALUE} for a file without a directory, whose framing covers all of it.
   */
  private static long findDirectoryEnd(byte[] head) {
    if (head.length < DIRECTORY_FRAMING_BYTES
        || FileFraming.readVersion(head) < FIRST_VERSION_WITH_SECTIONS) {
      return Long.MAX_VALUE;
    }
    var reader = new ByteReader(head);
    reader.skipBytes(2 * Integer.BYTES);
    return DIRECTORY_FRAMING_BYTES + Integer.toUnsignedLong(reader.readInt());
  }

  private static List<Section> selectSections(
      ManifestDirectory directory, long directoryEnd, @Nullable BitSet keyGroups) {
    List<Section> selected = new ArrayList<>();
    long offset = directoryEnd;
    for (ManifestDirectory.Entry entry : directory.getSectionsList()) {
      long endOffset = offset + Integer.toUnsignedLong(entry.getSizeBytes());
      if (keyGroups == null || keyGroups.intersects(KeyGroupSets.decode(entry.getKeyGroups()))) {
        selected.add(new Section(offset, endOffset, entry.getChecksum()));
      }
      offset = endOffset;
    }
    return selected;
  }

  /** Nearby sections share one request, and those in {@code head} need none. */
  private List<ManifestSection> readSections(byte[] head, List<Section> selected)
      throws IOException {
    List<ManifestSection> sections = new ArrayList<>();
    byte[] range = head;
    long rangeOffset = 0;
    for (int index = 0; index < selected.size(); index++) {
      Section section = selected.get(index);
      if (section.endOffset() > rangeOffset + range.length) {
        int lastIndex = index;
        while (lastIndex + 1 < selected.size()
            && selected.get(lastIndex + 1).offset() - selected.get(lastIndex).endOffset()
                <= MAX_GAP_BYTES) {
          lastIndex++;
        }
        rangeOffset = section.offset();
        long length = selected.get(lastIndex).endOffset() - rangeOffset;
        range = readRange(rangeOffset, length);
        checkField(name, "the size of the sections at offset " + rangeOffset, range.length, length);
      }
      byte[] bytes =
          Arrays.copyOfRange(
              range,
              (int) (section.offset() - rangeOffset),
              (int) (section.endOffset() - rangeOffset));
      checkField(
          name,
          "the checksum of the section at offset " + section.offset(),
          Checksums.computeCrc32c(bytes, bytes.length),
          section.checksum());
      sections.add(parseMessage(ManifestSection.parser(), new ByteReader(bytes)));
    }
    return sections;
  }

  private Manifest mergeSections(Manifest summary, List<ManifestSection> sections)
      throws CorruptCheckpointException {
    Manifest.Builder manifest = summary.toBuilder();
    Map<Integer, CheckpointObject> objectsByIndex = new TreeMap<>();
    for (ManifestSection section : sections) {
      Manifest content = section.getContent();
      checkField(
          name,
          "a section's object count",
          content.getObjectsCount(),
          section.getObjectIndexesCount());
      for (int index = 0; index < content.getObjectsCount(); index++) {
        objectsByIndex.put(section.getObjectIndexes(index), content.getObjects(index));
      }
      manifest.mergeFrom(content.toBuilder().clearObjects().build());
    }
    return manifest.addAllObjects(objectsByIndex.values()).build();
  }

  private byte[] readRange(long offset, long length) throws IOException {
    try (InputStream input = store.openRange(name, offset, length)) {
      return input.readAllBytes();
    }
  }

  private <T> T parseMessage(Parser<T> parser, ByteReader bytes) throws CorruptCheckpointException {
    try {
      return parser.parseFrom(bytes.getArray(), bytes.getPosition(), bytes.getRemaining());
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptCheckpointException(name, e);
    }
  }
}
