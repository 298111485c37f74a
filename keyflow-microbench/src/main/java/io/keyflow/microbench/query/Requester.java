package io.keyflow.microbench.query;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.IntConsumer;

/** Sends requests through one interface, one at a time per slot. Confined to one thread. */
interface Requester extends Closeable {
  int SLOT_COUNT = 16;

  /** Opens the connections of a requester. */
  interface Factory {
    Requester openRequester() throws IOException;
  }

  void sendRequest(int slot, List<String> keys) throws IOException;

  /** Checks the answers that have arrived, and reports each completed slot. Does not block. */
  void pollAnswers(IntConsumer completedSlotConsumer) throws IOException;
}
