package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the splits that a reader cannot read at present. Such a failure is reported for as long as
 * it lasts, but it does not make the task back off, because the reader's other splits continue.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitFailures {
  private static final Logger LOG = LoggerFactory.getLogger(SplitFailures.class);

  private final String sourceName;
  private final int splitCount;
  private @Nullable IOException failure;

  SplitFailures(String sourceName, int splitCount) {
    this.sourceName = sourceName;
    this.splitCount = splitCount;
  }

  /** Returns a failure as of the latest poll, preferably a loss of input, or null. */
  @Nullable IOException getFailure() {
    return failure;
  }

  /** Polls once, and throws only a failure of the whole reader. */
  int pollRecords(SourcePoller<?> poller, SourceReader reader, Duration timeout)
      throws IOException {
    try {
      int recordCount = poller.pollRecords(reader, timeout);
      updateFailure(reader);
      return recordCount;
    } catch (IOException e) {
      for (int index = 0; index < splitCount; index++) {
        if (e.equals(reader.getSplitFailure(index))) {
          updateFailure(reader);
          return 0;
        }
      }
      throw e;
    }
  }

  private void updateFailure(SourceReader reader) {
    IOException selected = null;
    for (int index = 0; index < splitCount && !isLoss(selected); index++) {
      IOException candidate = reader.getSplitFailure(index);
      if (selected == null || isLoss(candidate)) {
        selected = candidate;
      }
    }
    if (selected != null && (failure == null || (isLoss(selected) && !isLoss(failure)))) {
      LOG.warn("Cannot read a split of source '{}': {}", sourceName, selected.getMessage());
    }
    failure = selected;
  }

  private static boolean isLoss(@Nullable IOException failure) {
    return failure instanceof SplitUnavailableException;
  }
}
