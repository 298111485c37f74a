package io.keyflow.checkpoint;

import java.io.IOException;
import java.util.Set;

/** Reads the held events in one checkpoint's keyed state, which the coordinator cannot decode. */
@FunctionalInterface
public interface HeldEventReader {
  /** Receives a held event as a rejected record. */
  @FunctionalInterface
  interface Visitor {
    void visitEvent(RejectedRecordJson event) throws IOException;
  }

  /** Visits each key's events in order, and skips damaged state. Blocks, and may be repeated. */
  void visitEvents(Visitor visitor) throws IOException;

  /** Returns the objects whose key groups {@link #visitEvents} skips. Blocks. */
  default Set<String> listDamagedObjects() throws IOException {
    return Set.of();
  }
}
