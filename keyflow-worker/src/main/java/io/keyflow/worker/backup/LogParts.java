package io.keyflow.worker.backup;

import io.keyflow.protocol.backup.LogPart;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.function.BiConsumer;

/** Carries workers' parts of an entry of the checkpoint log to its writers (D4). Thread-safe. */
public interface LogParts {
  /**
   * Sends {@code part}, and runs {@code onReceived} on another thread once the writer has it. That
   * never happens if the connection fails, or a later part is sent first.
   */
  void sendPart(WorkerDescriptor writer, LogPart part, Runnable onReceived);

  /** Sets what gets the sender's incarnation and each part that arrives, on another thread. */
  void setReceiver(BiConsumer<Long, LogPart> receiver);
}
