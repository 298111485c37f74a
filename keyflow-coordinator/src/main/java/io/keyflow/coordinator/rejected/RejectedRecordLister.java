package io.keyflow.coordinator.rejected;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Lists the stored records, oldest first, in pages whose cost is bounded.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class RejectedRecordLister {
  private static final long MAX_SCANNED_BYTES = 16 << 20;
  private static final int MAX_SCANNED_FILE_COUNT = 32;

  /** The next line of a file. Its offset is valid only while the file has {@code sizeBytes}. */
  private record Cursor(int lineIndex, long offset, long sizeBytes, String fileName) {
    private static final Pattern FORMAT =
        Pattern.compile("([0-9]{1,9}):([0-9]{1,18}):([0-9]{1,18}):(.*)");

    static Cursor parse(String text) {
      Matcher matcher = FORMAT.matcher(text);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("cursor is not the next_cursor of a previous page");
      }
      return new Cursor(
          Integer.parseInt(requireNonNull(matcher.group(1))),
          Long.parseLong(requireNonNull(matcher.group(2))),
          Long.parseLong(requireNonNull(matcher.group(3))),
          requireNonNull(matcher.group(4)));
    }

    static Cursor createAtStart(String fileName) {
      return new Cursor(0, 0, 0, fileName);
    }

    String formatCursor() {
      return lineIndex + ":" + offset + ":" + sizeBytes + ":" + fileName;
    }
  }

  private final CheckpointStore store;
  private final ControlObjects objects;

  public RejectedRecordLister(CheckpointStore store, NodeEnvironment environment) {
    this.store = store;
    this.objects = new ControlObjects(store, environment.getRandom());
  }

  /** Returns up to {@code limit} records, which are shortened unless {@code isFull}. */
  public RecordPage listRecords(
      ClusterMetadata metadata,
      RecordSelection selection,
      @Nullable String cursor,
      int limit,
      boolean isFull)
      throws IOException {
    Cursor start = cursor == null ? Cursor.createAtStart("") : Cursor.parse(cursor);
    RemainingFiles remaining = RemainingFiles.readFiles(store, objects, metadata);
    List<ObjectNode> records = new ArrayList<>();
    long scannedBytes = 0;
    int scannedFileCount = 0;
    for (RejectedFile file : remaining.files()) {
      if (file.name().compareTo(start.fileName()) < 0 || !file.mayMatch(selection)) {
        continue;
      }
      Cursor first =
          file.name().equals(start.fileName()) ? start : Cursor.createAtStart(file.name());
      if (scannedFileCount++ == MAX_SCANNED_FILE_COUNT) {
        return new RecordPage(records, first.formatCursor());
      }
      BitSet removed = remaining.copyRemovedIndexes(file);
      try (LineReader lines = openFile(file, first)) {
        for (long offset = lines.getNextOffset();
            lines.readLine();
            offset = lines.getNextOffset()) {
          int index = lines.getLineIndex();
          if (index < first.lineIndex() || lines.isBlank() || removed.get(index)) {
            continue;
          }
          if (records.size() == limit || scannedBytes >= MAX_SCANNED_BYTES) {
            return new RecordPage(
                records, new Cursor(index, offset, file.sizeBytes(), file.name()).formatCursor());
          }
          scannedBytes += lines.getLine().getPosition();
          ObjectNode record =
              RecordJson.describeRecord(file, lines, metadata.getInput().getResubmission());
          if (selection.matches(record)) {
            records.add(isFull ? record : RecordJson.shortenRecord(record));
          }
        }
      }
    }
    return new RecordPage(records, null);
  }

  /** Visits the records that were stored between two states of the log. */
  void visitNewRecords(ClusterMetadata earlier, ClusterMetadata later, Consumer<JsonNode> visitor)
      throws IOException {
    for (RejectedFile file : RemainingFiles.readFiles(store, objects, later).files()) {
      if (file.checkpointId() > RejectedFile.getLastCheckpointId(earlier, file.sink())) {
        try (var lines = new LineReader(store, file, 0, 0)) {
          while (lines.readLine()) {
            if (!lines.isBlank()) {
              visitor.accept(
                  RecordJson.describeRecord(file, lines, later.getInput().getResubmission()));
            }
          }
        }
      }
    }
  }

  /** Reads from the start if a sweep has replaced the file since the previous page. */
  private LineReader openFile(RejectedFile file, Cursor cursor) throws IOException {
    if (cursor.offset() > 0 && cursor.sizeBytes() == file.sizeBytes()) {
      var lines = new LineReader(store, file, cursor.offset(), cursor.lineIndex());
      boolean isUnchanged = false;
      try {
        isUnchanged = store.getObjectSize(file.name()) == cursor.sizeBytes();
        if (isUnchanged) {
          return lines;
        }
      } finally {
        if (!isUnchanged) {
          lines.close();
        }
      }
    }
    return new LineReader(store, file, 0, 0);
  }
}
