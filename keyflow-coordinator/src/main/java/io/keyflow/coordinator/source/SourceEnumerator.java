package io.keyflow.coordinator.source;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One source's enumerator, created on first use and recreated after a failure.
 *
 * <p>Thread ownership: every method blocks and runs on the blocking executor. The lock orders
 * {@link #close} after a call that is in progress when the term ends.
 */
final class SourceEnumerator {
  private static final Logger LOG = LoggerFactory.getLogger(SourceEnumerator.class);

  private final String sourceName;
  private final Source source;
  private @Nullable SplitEnumerator enumerator;
  private List<SplitPosition> reportedPositions = List.of();
  private boolean isClosed;

  SourceEnumerator(String sourceName, Source source) {
    this.sourceName = sourceName;
    this.source = source;
  }

  /**
   * Returns every existing split with its start offset, and reports {@code checkpointed} to lag
   * monitors.
   */
  synchronized List<SplitPosition> synchronizeSplits(InputPosition checkpointed)
      throws IOException {
    if (isClosed) {
      return List.of();
    }
    if (enumerator == null) {
      enumerator = source.createEnumerator();
    }
    try {
      List<SplitPosition> splits =
          enumerator.discoverSplits().stream()
              .map(
                  split ->
                      SplitPosition.newBuilder()
                          .setId(
                              SplitId.newBuilder().setSource(sourceName).setSplit(split.splitId()))
                          .setIdentity(split.identity())
                          .setNextOffset(split.offset())
                          .build())
              .toList();
      reportPositions(enumerator, checkpointed);
      return splits;
    } catch (IOException | RuntimeException e) {
      closeEnumerator();
      throw e;
    }
  }

  synchronized void close() {
    isClosed = true;
    closeEnumerator();
  }

  private void reportPositions(SplitEnumerator target, InputPosition checkpointed) {
    List<SplitPosition> positions =
        checkpointed.getSplitsList().stream()
            .filter(split -> split.getId().getSource().equals(sourceName))
            .toList();
    if (positions.equals(reportedPositions)) {
      return;
    }
    try {
      target.commitPositions(
          positions.stream()
              .map(
                  split ->
                      new io.keyflow.api.connector.SplitPosition(
                          split.getId().getSplit(), split.getIdentity(), split.getNextOffset()))
              .toList());
      reportedPositions = positions;
    } catch (IOException e) {
      LOG.warn(
          "Cannot report the offsets of source {} to lag monitors; recovery does not use them: {}",
          sourceName,
          e.toString());
    }
  }

  private void closeEnumerator() {
    try (SplitEnumerator _ = enumerator) {
      enumerator = null;
    } catch (IOException e) {
      LOG.warn("Cannot close the enumerator of source {}", sourceName, e);
    }
  }
}
