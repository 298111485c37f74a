package io.keyflow.coordinator.raft;

import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ensures that the log continues the snapshot, before Ratis opens it. Ratis accepts a gap on either
 * side, and then never applies or never appends another entry.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  private LogRecovery() {}

  /**
   * Deletes a log that {@code snapshot} supersedes, as a completed installation would have.
   *
   * @param snapshot the last entry of the snapshot, or {@link TermIndex#INITIAL_VALUE} without one
   * @throws IOException if entries between the snapshot and the log are missing
   */
  static void alignWithSnapshot(RaftStorage storage, TermIndex snapshot) throws IOException {
    List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
    NavigableMap<Long, Long> termsByIndex = readTerms(segments);
    if (termsByIndex.isEmpty()) {
      return;
    }
    Long nextIndex = termsByIndex.higherKey(snapshot.getIndex());
    if (nextIndex != null && nextIndex != snapshot.getIndex() + 1) {
      throw new IOException(
          "Entries %d to %d are neither in a snapshot nor in the log"
              .formatted(snapshot.getIndex() + 1, nextIndex - 1));
    }
    if (termsByIndex.lastKey() < snapshot.getIndex()
        || termsByIndex.getOrDefault(snapshot.getIndex(), snapshot.getTerm())
            != snapshot.getTerm()) {
      LOG.warn(
          "The Raft log ends at index {} and lacks the snapshot's last entry {}. This coordinator continues from the snapshot.",
          termsByIndex.lastKey(),
          snapshot);
      for (LogSegmentPath segment : segments.reversed()) {
        Files.delete(segment.getPath());
        DurableFiles.forceParent(segment.getPath());
      }
    }
  }

  /** Returns the terms of the entries that precede the first damage in each segment. */
  private static NavigableMap<Long, Long> readTerms(List<LogSegmentPath> segments)
      throws IOException {
    NavigableMap<Long, Long> termsByIndex = new TreeMap<>();
    for (LogSegmentPath segment : segments) {
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES),
            CorruptionPolicy.EXCEPTION,
            null,
            entry -> termsByIndex.put(entry.getIndex(), entry.getTerm()));
      } catch (IOException e) {
        // Ratis reports damage itself, but would also cut or delete an intact, unreadable segment.
        if (StorageDirectory.isSystemFailure(e)) {
          throw e;
        }
      }
    }
    return termsByIndex;
  }
}
