package io.keyflow.worker.serving;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.operators.call.HeapExhaustion;
import io.keyflow.operators.view.KeyHeldException;
import io.keyflow.operators.view.ViewPrefetcher;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadSizeExceededException;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.serving.ServingState.Ownership;
import io.keyflow.worker.shuffle.TaskPartitioner;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a view in the order of invariant L4: the serving attempt, the value, then the lease and the
 * attempt again. A pause at any point can delay or refuse an answer, but not make a deposed owner
 * give one.
 *
 * <p>Thread ownership: one query thread.
 */
final class LeasedStateReader implements BackendReader {
  private record ViewRoute(int stageIndex, int indexInStage, List<ViewReader> readersByTask) {
    ViewReader getReader(int keyGroup) {
      return readersByTask.get(getTaskIndex(keyGroup));
    }

    int getTaskIndex(int keyGroup) {
      return TaskPartitioner.getTaskIndex(keyGroup, readersByTask.size());
    }
  }

  /** An unchanged key that is staler than this waits for the catch-up, as all others do (R4). */
  private static final long MAX_UNCHANGED_LAG_MILLIS = 1000;

  private final ServingState serving;
  private final Dataflow dataflow;
  private final ViewPrefetcher prefetcher = new ViewPrefetcher();
  private final List<ViewRoute> routesByView = new ArrayList<>();

  LeasedStateReader(JobGraph graph, Dataflow dataflow, ServingState serving) {
    this.serving = serving;
    this.dataflow = dataflow;
    for (int stageIndex = 0; stageIndex < graph.stages().size(); stageIndex++) {
      List<ViewReader> readers = new ArrayList<>();
      for (int taskIndex = 0; taskIndex < dataflow.getKeyedTaskCount(); taskIndex++) {
        readers.add(dataflow.createViewReader(stageIndex, taskIndex));
      }
      for (int index = 0; index < graph.stages().get(stageIndex).views().size(); index++) {
        routesByView.add(new ViewRoute(stageIndex, index, readers));
      }
    }
  }

  @Override
  public boolean read(int viewIndex, int keyGroup, byte[] key, int keyLength, ReadResult result) {
    return readPage(viewIndex, keyGroup, key, keyLength, 0, result);
  }

  @Override
  public boolean readPage(
      int viewIndex, int keyGroup, byte[] key, int keyLength, long cursor, ReadResult result) {
    boolean answered =
        readIfOwner(routesByView.get(viewIndex), keyGroup, key, keyLength, cursor, result);
    serving.countQuery(answered);
    return answered;
  }

  @Override
  public boolean isArriving(int keyGroup) {
    return serving.isArriving(keyGroup);
  }

  @Override
  public KeyWait getKeyWait(int viewIndex, int keyGroup, byte[] key, int keyLength) {
    Ownership ownership = serving.getOwnership();
    ViewRoute route = routesByView.get(viewIndex);
    if (!serving.isStillServing(ownership.attempt(), keyGroup)
        || !hasRolledBack(ownership, route, keyGroup)) {
      return KeyWait.KEY_GROUP;
    }
    return isUnchangedAndFresh(route, keyGroup, key, keyLength) ? KeyWait.NONE : KeyWait.REPLAY;
  }

  @Override
  public Runnable watchKey(int viewIndex, int keyGroup, byte[] key, Runnable listener) {
    return routesByView.get(viewIndex).getReader(keyGroup).watchKey(keyGroup, key, listener);
  }

  @Override
  public boolean isWaitingForWriter() {
    return routesByView.stream()
        .flatMap(route -> route.readersByTask.stream())
        .anyMatch(ViewReader::isWaitingForWriter);
  }

  @Override
  public void setSizeLimit(int maxBytes) {
    routesByView.forEach(
        route -> route.readersByTask.forEach(reader -> reader.setSizeLimit(maxBytes)));
  }

  @Override
  public void addPrefetchKey(int viewIndex, int keyGroup, byte[] key, int keyLength) {
    prefetcher.addKey(routesByView.get(viewIndex).getReader(keyGroup), keyGroup, key, keyLength);
  }

  @Override
  public void prefetchKeys() {
    prefetcher.prefetchKeys();
  }

  private boolean readIfOwner(
      ViewRoute route, int keyGroup, byte[] key, int keyLength, long cursor, ReadResult result) {
    Ownership ownership = serving.getOwnership();
    if (!ownership.keyGroups().get(keyGroup)
        || !(ownership.isCaughtUp()
            || (hasRolledBack(ownership, route, keyGroup)
                && isUnchangedAndFresh(route, keyGroup, key, keyLength)))) {
      return false;
    }
    ViewReader reader = route.getReader(keyGroup);
    // Read before the value, which therefore reflects at least this input (Q3).
    long readUpToNanos =
        ownership.isCaughtUp()
            ? dataflow.getReadUpToNanos(route.stageIndex, route.getTaskIndex(keyGroup))
            : getUnchangedReadUpToNanos(route, keyGroup);
    ViewReader.Result outcome;
    try {
      outcome = reader.readPage(route.indexInStage, keyGroup, key, keyLength, cursor);
    } catch (OutOfMemoryError e) {
      HeapExhaustion.haltIfPermanent(e);
      throw e;
    } catch (KeyHeldException e) {
      VarHandle.acquireFence();
      if (serving.isStillServing(ownership.attempt(), keyGroup)) {
        throw e;
      }
      return false; // A deposed owner does not know whether the key is still held.
    }
    switch (outcome) {
      case FOUND ->
          result.setValue(
              ownership.attempt(),
              reader.getVersion(),
              serving.computeLagMillis(readUpToNanos),
              reader.getJsonArray(),
              reader.getJsonLength());
      case ABSENT ->
          result.setAbsent(
              ownership.attempt(), reader.getVersion(), serving.computeLagMillis(readUpToNanos));
      case TOO_LARGE -> throw new ReadSizeExceededException();
      case NOT_OWNED, BUSY -> {
        return false;
      }
    }
    result.setTableLookup(reader.hasTableLookup());
    VarHandle.acquireFence(); // Orders the reads of the value before the check.
    return serving.isStillServing(ownership.attempt(), keyGroup);
  }

  private boolean hasRolledBack(Ownership ownership, ViewRoute route, int keyGroup) {
    return dataflow.hasRolledBack(
        route.stageIndex, route.getTaskIndex(keyGroup), ownership.attempt());
  }

  private boolean isUnchangedAndFresh(ViewRoute route, int keyGroup, byte[] key, int keyLength) {
    return !route.getReader(keyGroup).isRolledBack(keyGroup, key, keyLength)
        && serving.computeLagMillis(getUnchangedReadUpToNanos(route, keyGroup))
            < MAX_UNCHANGED_LAG_MILLIS;
  }

  private long getUnchangedReadUpToNanos(ViewRoute route, int keyGroup) {
    int taskIndex = route.getTaskIndex(keyGroup);
    return Math.max(
        dataflow.getUnchangedReadUpToNanos(route.stageIndex, taskIndex),
        dataflow.getReadUpToNanos(route.stageIndex, taskIndex));
  }
}
