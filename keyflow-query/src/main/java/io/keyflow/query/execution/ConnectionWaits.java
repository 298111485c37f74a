package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** The waiting reads of one connection. Confined to its event loop. */
final class ConnectionWaits {
  private final WaitingReads waitingReads;
  private final EventLoop eventLoop;
  private final Map<Long, WaitingReads.Read> readsById = new HashMap<>();
  private final StartedReads startedReads;
  private long lastId;
  private boolean areReadsExpired;

  ConnectionWaits(WaitingReads waitingReads, WaitBudget budget, EventLoop eventLoop) {
    this.waitingReads = waitingReads;
    startedReads = new StartedReads(budget);
    this.eventLoop = eventLoop;
  }

  /** Returns the read's ID. {@code receiver} gets it with the reply, possibly during this call. */
  long awaitReply(
      Query query, ReadWait wait, long startNanos, ObjLongConsumer<ReadReply> receiver) {
    long id = ++lastId;
    var read =
        new WaitingReads.Read(
            query,
            startNanos,
            eventLoop,
            reply -> {
              readsById.remove(id);
              receiver.accept(reply, id);
            });
    readsById.put(id, read);
    if (areReadsExpired) {
      waitingReads.expireRead(read);
    }
    waitingReads.awaitChange(read, wait);
    return id;
  }

  boolean hasWaitingReads() {
    return !readsById.isEmpty();
  }

  StartedReads getStartedReads() {
    return startedReads;
  }

  /** Ends the present and all later waits for conditions. */
  void expireReads() {
    areReadsExpired = true;
    readsById.values().forEach(waitingReads::expireRead);
  }

  void cancelReads() {
    readsById.values().forEach(waitingReads::cancelRead);
    readsById.clear();
    startedReads.discardReads();
  }
}
