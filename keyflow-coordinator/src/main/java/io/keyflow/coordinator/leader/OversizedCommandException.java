package io.keyflow.coordinator.leader;

import io.keyflow.coordinator.log.ReplicatedLog;
import java.time.Duration;

/** A command was not appended, because it exceeds {@link ReplicatedLog#MAX_COMMAND_BYTES}. */
final class OversizedCommandException extends Exception {
  /** Each retry encodes megabytes on the control thread. */
  static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  OversizedCommandException(String commandName, int sizeBytes) {
    super(
        "The log entry %s has %d bytes, and the limit is %d. Use fewer source partitions or files, or shorter names."
            .formatted(commandName, sizeBytes, ReplicatedLog.MAX_COMMAND_BYTES));
  }
}
