package io.keyflow.worker.serving;

import io.keyflow.api.graph.AsyncMapping;
import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.operators.call.HeapExhaustion;
import io.keyflow.operators.view.ViewPrefetcher;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.InvalidReadException;
import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadRefusedException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadSizeExceededException;
import io.keyflow.query.execution.ReadLimits;
import io.keyflow.routing.InputPosition;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.cold.StoredRecord;
import io.keyflow.worker.serving.ServingState.Ownership;
import io.keyflow.worker.shuffle.TaskPartitioner;
import io.keyflow.worker.task.keyed.AppliedOffsets;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a view in the order of invariant L4: the serving attempt, the value, then the lease and the
 * attempt again. A pause at any point can delay or refuse an answer, but not make a deposed owner
 * give one.
 *
 * <p>Thread ownership: one query thread.
 */
final class LeasedStateReader implements BackendReader {
  private record ViewRoute(
      ServedJob.Views views,
      int stageIndex,
      int indexInStage,
      List<ViewReader> readersByTask,
      List<String> sourceNames,
      boolean followsCalls) {
    ViewReader getReader(int keyGroup) {
      return readersByTask.get(getTaskIndex(keyGroup));
    }

    int getTaskIndex(int keyGroup) {
      return TaskPartitioner.getTaskIndex(keyGroup, readersByTask.size());
    }
  }

  /** An unchanged key that is staler than this waits for the catch-up, as all others do (R4). */
  private static final long MAX_UNCHANGED_LAG_MILLIS = 1000;

  /** This reader's access to one job. */
  private record JobRoutes(
      ServedJob.Views views, List<ViewRoute> routesByView, ViewPrefetcher prefetcher) {}

  private final ServingState serving;
  private final ServedJob job;

  private volatile @Nullable JobRoutes routes;
  private @Nullable List<String> selectedViewNames;
  private int latestLargeReaderId = -1;
  private OptionalInt sizeLimitBytes = OptionalInt.empty();

  LeasedStateReader(ServedJob job, ServingState serving) {
    this.serving = serving;
    this.job = job;
    job.addReader(this);
  }

  @Override
  public void selectViews(List<String> viewNames) {
    selectedViewNames = viewNames;
  }

  @Override
  public boolean read(int viewIndex, int keyGroup, byte[] key, int keyLength, ReadResult result) {
    return read(viewIndex, keyGroup, key, keyLength, ReadOptions.NONE, result);
  }

  @Override
  public boolean read(
      int viewIndex,
      int keyGroup,
      byte[] key,
      int keyLength,
      ReadOptions options,
      ReadResult result) {
    ViewRoute route = findRoute(viewIndex);
    if (route != null && sizeLimitBytes.orElse(0) > ReadLimits.MAX_MEDIUM_READ_BYTES) {
      route = selectLargeReader(route, viewIndex, keyGroup);
    }
    boolean answered =
        route != null && readIfOwner(route, keyGroup, key, keyLength, options, result);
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
    ViewRoute route = findRoute(viewIndex);
    if (route == null
        || !serving.isStillServing(ownership.attempt(), keyGroup)
        || !hasRolledBack(ownership, route, keyGroup)) {
      return KeyWait.KEY_GROUP;
    }
    return isUnchangedAndFresh(route, keyGroup, key, keyLength) ? KeyWait.NONE : KeyWait.REPLAY;
  }

  @Override
  public Runnable watchKey(int viewIndex, int keyGroup, byte[] key, Runnable listener) {
    ViewRoute route = findRoute(viewIndex);
    return route == null ? () -> {} : route.getReader(keyGroup).watchKey(keyGroup, key, listener);
  }

  @Override
  public boolean isWaitingForWriter() {
    JobRoutes present = routes;
    return present != null
        && present.routesByView.stream()
            .flatMap(route -> route.readersByTask.stream())
            .anyMatch(ViewReader::isWaitingForWriter);
  }

  @Override
  public void setSizeLimit(int maxBytes) {
    sizeLimitBytes = OptionalInt.of(maxBytes);
    routes = null;
  }

  @Override
  public void addPrefetchKey(int viewIndex, int keyGroup, byte[] key, int keyLength) {
    JobRoutes present = findRoutes();
    if (present != null) {
      present.prefetcher.addKey(
          present.routesByView.get(viewIndex).getReader(keyGroup), keyGroup, key, keyLength);
    }
  }

  @Override
  public void prefetchKeys() {
    JobRoutes present = routes;
    if (present != null) {
      present.prefetcher.prefetchKeys();
    }
  }

  /** Any thread may call this. */
  void releaseJob() {
    routes = null;
  }

  /** Each task's reader keeps its buffers, so only that of the latest large read is kept. */
  private @Nullable ViewRoute selectLargeReader(ViewRoute route, int viewIndex, int keyGroup) {
    int readerId = route.stageIndex * route.readersByTask.size() + route.getTaskIndex(keyGroup);
    if (readerId != latestLargeReaderId) {
      latestLargeReaderId = readerId;
      routes = null;
    }
    return findRoute(viewIndex);
  }

  private @Nullable ViewRoute findRoute(int viewIndex) {
    JobRoutes present = findRoutes();
    return present == null ? null : present.routesByView.get(viewIndex);
  }

  /** Returns null if the caller's view indexes are those of a deposed job. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable JobRoutes findRoutes() {
    ServedJob.Views views = job.getViews();
    if (selectedViewNames != null && selectedViewNames != views.names()) {
      return null;
    }
    JobRoutes present = routes;
    if (present == null || present.views != views) {
      present = createRoutes(views);
      routes = present;
    }
    return present;
  }

  private JobRoutes createRoutes(ServedJob.Views views) {
    JobGraph graph = views.stages().getCode().graph();
    List<ViewRoute> routesByView = new ArrayList<>();
    for (int stageIndex = 0; stageIndex < graph.stages().size(); stageIndex++) {
      List<ViewReader> readers = new ArrayList<>();
      for (int taskIndex = 0; taskIndex < views.stages().getKeyedTaskCount(); taskIndex++) {
        readers.add(views.stages().createViewReader(stageIndex, taskIndex));
        sizeLimitBytes.ifPresent(readers.getLast()::setSizeLimit);
      }
      for (int index = 0; index < graph.stages().get(stageIndex).views().size(); index++) {
        routesByView.add(
            new ViewRoute(
                views,
                stageIndex,
                index,
                readers,
                graph.listSourceNames(stageIndex),
                followsCalls(graph, stageIndex)));
      }
    }
    return new JobRoutes(views, routesByView, new ViewPrefetcher());
  }

  private static boolean followsCalls(JobGraph graph, int stageIndex) {
    return IntStream.range(0, graph.stages().size())
        .anyMatch(
            index ->
                graph.stages().get(index).timerFunction() instanceof AsyncMapping
                    && graph.isUpstream(index, stageIndex));
  }

  /** The other stages answer meanwhile (R2). */
  private boolean awaitsCallResults(ViewRoute route, int keyGroup) {
    return route.followsCalls
        && route
            .views
            .stages()
            .isAwaitingCallResults(route.stageIndex, route.getTaskIndex(keyGroup))
        && serving.isWaitingForCalls();
  }

  /**
   * The job changes only between attempts, but may have done so before the caller saw the attempt.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean isStillServing(ViewRoute route, Ownership ownership, int keyGroup) {
    VarHandle.acquireFence(); // Orders the reads of the value before the check.
    return serving.isStillServing(ownership.attempt(), keyGroup) && job.getViews() == route.views;
  }

  /**
   * A thread that this one starts later must not inherit the job's class loader, and so keep it.
   */
  private static ViewReader.Result readView(
      ViewRoute route,
      ViewReader reader,
      int keyGroup,
      byte[] key,
      int keyLength,
      ReadOptions options) {
    Thread thread = Thread.currentThread();
    ClassLoader previous = thread.getContextClassLoader();
    thread.setContextClassLoader(route.views.stages().getCode().classLoader());
    try {
      ViewReader.Result outcome =
          reader.readPage(route.indexInStage, keyGroup, key, keyLength, options.parameters());
      while (outcome == ViewReader.Result.COLD) {
        // The second read validates the stub again, which a compaction may have changed.
        for (StoredRecord record : getColdRecords(route, reader.getMissingRecords())) {
          reader.addColdRecord(record.decompress());
        }
        outcome =
            reader.readPage(route.indexInStage, keyGroup, key, keyLength, options.parameters());
      }
      return outcome;
    } catch (InvalidParameterException e) {
      throw new InvalidReadException(String.valueOf(e.getMessage()));
    } finally {
      reader.clearColdRecords();
      thread.setContextClassLoader(previous);
    }
  }

  /** No read waits for I/O on its thread (K11). */
  private static List<StoredRecord> getColdRecords(ViewRoute route, MissingRecords missing) {
    CompletableFuture<List<StoredRecord>> load =
        route.views.stages().getColdRecords().loadRecords(missing);
    if (load.state() != Future.State.SUCCESS) {
      throw new ReadPendingException(load);
    }
    return load.resultNow();
  }

  private boolean readIfOwner(
      ViewRoute route,
      int keyGroup,
      byte[] key,
      int keyLength,
      ReadOptions options,
      ReadResult result) {
    Ownership ownership = serving.getOwnership();
    if (!ownership.keyGroups().get(keyGroup)
        || (ownership.isCaughtUp()
            ? awaitsCallResults(route, keyGroup)
            : !hasRolledBack(ownership, route, keyGroup)
                || !isUnchangedAndFresh(route, keyGroup, key, keyLength))) {
      return false;
    }
    if (!options.positions().isEmpty()) {
      awaitPositions(route, ownership, keyGroup, options);
    }
    ViewReader reader = route.getReader(keyGroup);
    // Read before the value, which therefore reflects at least this input (Q3).
    long readUpToNanos =
        ownership.isCaughtUp()
            ? route.views.stages().getReadUpToNanos(route.stageIndex, route.getTaskIndex(keyGroup))
            : getUnchangedReadUpToNanos(route, keyGroup);
    ViewReader.Result outcome;
    try {
      outcome = readView(route, reader, keyGroup, key, keyLength, options);
    } catch (OutOfMemoryError e) {
      HeapExhaustion.haltIfPermanent(e);
      throw e;
    } catch (RuntimeException | LinkageError e) {
      if (isStillServing(route, ownership, keyGroup)) {
        throw e;
      }
      return false; // A deposed owner or job does not know whether the key is held or the view
      // fails.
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
      case UNFILLED, AWAITS_TABLE -> {
        if (!isStillServing(route, ownership, keyGroup)) {
          return false;
        }
        throw new ReadRefusedException(
            outcome == ViewReader.Result.UNFILLED
                ? "The index is being filled from the state. If this lasts, see `keyflow status`."
                : "The view needs a reference table that is not current, or a row that is not decoded yet. If this lasts, see `keyflow status`.");
      }
      case TOO_LARGE -> throw new ReadSizeExceededException();
      case NOT_OWNED, BUSY, COLD -> {
        return false;
      }
    }
    result.setTableLookup(reader.hasTableLookup());
    UnsavedChange change = options.isSaved() ? reader.findUnsavedChange() : null;
    if (!isStillServing(route, ownership, keyGroup)) {
      return false;
    }
    if (change != null) {
      serving.requestSave();
      throw new ReadPendingException(
          new SavedAnswer(
              result,
              change,
              () -> isStillServing(route, ownership, keyGroup),
              () -> serving.computeLagMillis(readUpToNanos)));
    }
    return true;
  }

  /** Precedes the read of the value, which therefore reflects these records (Q5). */
  private void awaitPositions(
      ViewRoute route, Ownership ownership, int keyGroup, ReadOptions options) {
    List<InputPosition> positions = options.positions();
    for (InputPosition position : positions) {
      if (!route.sourceNames.contains(position.source())) {
        throw new InvalidReadException(
            "after names a source that does not feed this view. Its sources are %s."
                .formatted(route.sourceNames));
      }
    }
    AppliedOffsets applied =
        route.views.stages().getAppliedOffsets(route.stageIndex, route.getTaskIndex(keyGroup));
    applied.requestOffsets();
    long startMillis =
        options.startMillis() == 0 ? serving.getClusterMillis() : options.startMillis();
    for (InputPosition position : positions) {
      var wait = new PositionWait(applied, position, ownership.attempt(), keyGroup, startMillis);
      if (!wait.isApplied()) {
        throw new ReadPendingException(wait);
      }
    }
  }

  private boolean hasRolledBack(Ownership ownership, ViewRoute route, int keyGroup) {
    return route
        .views
        .stages()
        .hasRolledBack(route.stageIndex, route.getTaskIndex(keyGroup), ownership.attempt());
  }

  private boolean isUnchangedAndFresh(ViewRoute route, int keyGroup, byte[] key, int keyLength) {
    return !route.getReader(keyGroup).isRolledBack(keyGroup, key, keyLength)
        && serving.computeLagMillis(getUnchangedReadUpToNanos(route, keyGroup))
            < MAX_UNCHANGED_LAG_MILLIS;
  }

  private long getUnchangedReadUpToNanos(ViewRoute route, int keyGroup) {
    int taskIndex = route.getTaskIndex(keyGroup);
    return Math.max(
        route.views.stages().getUnchangedReadUpToNanos(route.stageIndex, taskIndex),
        route.views.stages().getReadUpToNanos(route.stageIndex, taskIndex));
  }
}
