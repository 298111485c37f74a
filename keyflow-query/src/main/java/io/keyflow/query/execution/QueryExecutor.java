package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.InvalidReadException;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadRefusedException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadSizeExceededException;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Validates a query, reads it from the backend, and otherwise decides between a redirect and a
 * refusal (invariant Q1). The getters describe the latest query. An answer allocates nothing.
 *
 * <p>Thread ownership: the thread that created it, which runs an event loop or belongs to the
 * {@link ReadPool}. Any thread may call {@link #selectView}.
 */
public final class QueryExecutor implements QueryResult, AutoCloseable {
  /** Stands for the first view of whichever job runs, which a query without a view name reads. */
  public static final int DEFAULT_VIEW_INDEX = -2;

  /** A view that this node lacks, but that the running job may have. */
  private static final int UNCONFIRMED_VIEW_INDEX = -3;

  private static final int DURATION_SAMPLE_INTERVAL = 64;
  private static final int MAX_FAILURE_CHARS = 4_096;

  private final BackendReader reader;
  private final QueryBackend backend;
  private final ViewCatalog catalog;
  private final LocationService locations;
  private final SlowViewDetector slowViewDetector;
  private final long maxQueueDelayNanos;
  private final QueryMetrics metrics;
  private final ReadResult result = new ReadResult();
  private final AnswerEncoder envelope = new AnswerEncoder(result);
  private final ReadMonitor monitor;
  private final int maxReadBytes;
  private Outcome outcome = Outcome.INVALID;
  private boolean hasExceededSize;
  private @Nullable ReadWait wait;
  private long readCount;
  private long readCostNanos;
  private long clockNanos;
  private @Nullable WorkerLocation owner;
  private String errorMessage = "";

  public QueryExecutor(
      QueryBackend backend,
      LocationService locations,
      SlowViewDetector slowViewDetector,
      Duration maxQueueDelay,
      QueryMetrics metrics,
      int maxReadBytes) {
    this.reader = backend.createReader();
    reader.setSizeLimit(maxReadBytes);
    this.maxReadBytes = maxReadBytes;
    this.monitor = new ReadMonitor(slowViewDetector, reader::isWaitingForWriter);
    this.backend = backend;
    this.catalog = slowViewDetector.getCatalog();
    this.locations = locations;
    this.slowViewDetector = slowViewDetector;
    this.maxQueueDelayNanos = maxQueueDelay.toNanos();
    this.metrics = metrics;
  }

  /** Returns the index of the view named at {@code offset}, or -1. An empty name is the default. */
  private int findView(ByteBuf buffer, int offset, int length) {
    return length == 0
        ? DEFAULT_VIEW_INDEX
        : catalog.getViews(backend.getViewNames()).findView(buffer, offset, length);
  }

  /**
   * Gives {@code query}, which has its key, the view and the {@linkplain ReadOptionsParser options}
   * at {@code offset}. It allocates nothing if there are no options.
   *
   * @param httpParameters further options, with one character per byte
   */
  public void selectView(
      Query query,
      ByteBuf buffer,
      int offset,
      int length,
      Map<String, List<String>> httpParameters) {
    int viewIndex = findView(buffer, offset, length);
    query.setView(viewIndex);
    if (viewIndex == -1 || !httpParameters.isEmpty()) {
      int nameLength = ReadOptionsParser.getNameLength(buffer, offset, length);
      boolean hasRunningJob = backend.hasRunningJob(); // Before the lookup, whose job it confirms.
      viewIndex = findView(buffer, offset, nameLength);
      query.setView(viewIndex == -1 && !hasRunningJob ? UNCONFIRMED_VIEW_INDEX : viewIndex);
      try {
        query.setOptions(
            ReadOptionsParser.parseOptions(
                buffer.toString(offset + nameLength, length - nameLength, ISO_8859_1),
                httpParameters));
      } catch (InvalidReadException e) {
        query.setError(Objects.requireNonNull(e.getMessage()));
      }
    }
  }

  /** Reads the clock, which each read of state also does. Call it after any other work. */
  long updateClock() {
    clockNanos = System.nanoTime();
    return clockNanos;
  }

  /** Returns the latest reading of {@link System#nanoTime}. */
  public long getClockNanos() {
    return clockNanos;
  }

  /** Returns the total CPU time of this executor's small reads. */
  long getReadCostNanos() {
    return readCostNanos;
  }

  /** See {@link BackendReader#watchKey}. It has no effect while the job lacks the view. */
  public Runnable watchKey(Query query, byte[] key, Runnable listener) {
    int backendIndex = resolveView(query);
    return backendIndex < 0
        ? () -> {}
        : reader.watchKey(backendIndex, query.getKeyGroup(), key, listener);
  }

  public BackendReader getReader() {
    return reader;
  }

  long getMaxQueueDelayNanos() {
    return maxQueueDelayNanos;
  }

  ReadMonitor getMonitor() {
    return monitor;
  }

  /** Returns whether the latest query has no outcome, because it needs a higher size limit. */
  boolean hasExceededSize() {
    return hasExceededSize;
  }

  /** Returns what the latest query waits for, if it has no outcome for that reason. */
  @Nullable ReadWait getWait() {
    return wait;
  }

  /** Loads the state of the queries from {@code startIndex} on into the processor's cache. */
  public void prefetchKeys(QueryBatch batch, int startIndex) {
    if (batch.getSize() - startIndex < 2) {
      return;
    }
    for (int index = startIndex; index < batch.getSize(); index++) {
      Query query = batch.getQuery(index);
      int backendIndex = resolveView(query);
      if (backendIndex >= 0) {
        reader.addPrefetchKey(
            backendIndex, query.getKeyGroup(), query.getKey(), query.getKeyLength());
      }
    }
    reader.prefetchKeys();
  }

  /**
   * Executes a query on an event loop, unless {@code waitStartNanos} is more than the maximum queue
   * delay ago. Returns false if the query must {@linkplain #getWait wait}, or run in the {@link
   * ReadPool}.
   *
   * @param isLeaseConfirmed false redirects or refuses a valid query (L11)
   * @throws ReadAbandonedError if the event loop has moved to another thread during the read
   */
  boolean tryExecuteQuery(Query query, long waitStartNanos, boolean isLeaseConfirmed) {
    hasExceededSize = false;
    wait = null;
    String error = findError(query);
    if (error != null) {
      outcome = rejectInvalidQuery(query, error);
    } else if (clockNanos - waitStartNanos > maxQueueDelayNanos) {
      outcome =
          reject(
              Outcome.OVERLOADED,
              "The query waited longer than query.max-queue-delay. Retry with backoff.");
    } else if (!isLeaseConfirmed) {
      reader.countRefusal();
      outcome = redirectOrRefuse(query.getKeyGroup());
    } else if (slowViewDetector.isSlowView(query.getViewIndex())
        || slowViewDetector.isSlowKey(query)) {
      return false;
    } else if (!readValue(query)) {
      throw new ReadAbandonedError();
    } else if (hasExceededSize || wait != null) {
      return false;
    }
    metrics.countQuery(outcome);
    return true;
  }

  /**
   * Runs a query ahead of its turn, and returns only what it must wait for.
   *
   * @throws ReadAbandonedError if the event loop has moved to another thread during the read
   */
  @Nullable ReadWait findWait(Query query) {
    if (findError(query) != null
        || slowViewDetector.isSlowView(query.getViewIndex())
        || slowViewDetector.isSlowKey(query)) {
      return null;
    }
    if (!readValue(query)) {
      throw new ReadAbandonedError();
    }
    return wait;
  }

  /**
   * Returns whether a query should wait for the end of a handoff or a recovery. That delays the
   * later replies of its connection, so a client that retries single keys gets a refusal instead.
   */
  boolean shouldAwaitKey(Query query) {
    if (!reader.isArriving(query.getKeyGroup()) || findError(query) != null) {
      return false;
    }
    int backendIndex = resolveView(query);
    if (backendIndex < 0) {
      return false;
    }
    return switch (reader.getKeyWait(
        backendIndex, query.getKeyGroup(), query.getKey(), query.getKeyLength())) {
      case NONE -> false;
      case KEY_GROUP -> true;
      case REPLAY -> !query.expectsStatus();
    };
  }

  /**
   * Returns whether a query is valid and the location table names this node as its owner, without a
   * read. Otherwise the getters describe the refusal or the redirect.
   */
  public boolean checkTarget(Query query) {
    String error = findError(query);
    outcome =
        error != null ? rejectInvalidQuery(query, error) : redirectOrRefuse(query.getKeyGroup());
    return error == null && outcome == Outcome.RECOVERING;
  }

  /** Reads a valid query and records its cost. Returns false if the read was abandoned. */
  boolean readValue(Query query) {
    long startNanos = clockNanos;
    monitor.beginRead(query, startNanos);
    outcome = readFromBackend(query);
    if (!monitor.endRead()) {
      return false;
    }
    long elapsedNanos = updateClock() - startNanos;
    // The cost of a larger read follows from its key, not from its view.
    if (maxReadBytes <= ReadLimits.MAX_SMALL_READ_BYTES) {
      readCostNanos += monitor.recordCost(startNanos, clockNanos);
    }
    if (isAnswer() && readCount++ % DURATION_SAMPLE_INTERVAL == 0) {
      metrics.recordReadDuration(elapsedNanos);
    }
    return true;
  }

  /** Returns the answer after {@code FOUND} or {@code ABSENT}. */
  public AnswerEncoder getEnvelope() {
    return envelope;
  }

  public NodeStatus getNodeStatus() {
    return locations.getStatus();
  }

  @Override
  public long getAttempt() {
    return result.getAttempt();
  }

  @Override
  public long getVersion() {
    return result.getVersion();
  }

  @Override
  public boolean hasTableLookup() {
    return result.hasTableLookup();
  }

  @Override
  public long getTableValueChecksum() {
    if (!hasTableLookup()) {
      return 0;
    }
    var checksum = new CRC32C();
    checksum.update(result.getJson(), 0, result.getJsonLength());
    return checksum.getValue();
  }

  @Override
  public WorkerLocation getOwner() {
    return Objects.requireNonNull(owner, "No query was redirected");
  }

  @Override
  public Outcome getOutcome() {
    return outcome;
  }

  @Override
  public String getErrorMessage() {
    return errorMessage;
  }

  @Override
  public void close() {
    reader.close();
  }

  private @Nullable String findError(Query query) {
    return resolveView(query) >= 0 ? query.getError() : describeUnknownView();
  }

  /** Only a node that runs the job can say that a view does not exist (Q1). */
  private Outcome rejectInvalidQuery(Query query, String error) {
    if (query.getViewIndex() != UNCONFIRMED_VIEW_INDEX) {
      return reject(Outcome.INVALID, error);
    }
    String queryError = query.getError();
    return queryError != null
        ? reject(Outcome.INVALID, queryError)
        : redirectOrRefuse(query.getKeyGroup());
  }

  private String describeUnknownView() {
    return "Unknown view. The job's views are " + backend.getViewNames() + ".";
  }

  /**
   * Returns the index by which the reader knows the view of {@code query} in the present job, or
   * -1.
   */
  private int resolveView(Query query) {
    ViewCatalog.JobViews views = catalog.getViews(backend.getViewNames());
    reader.selectViews(views.names);
    query.resolveDefaultView(views.getDefaultViewIndex());
    return views.getBackendIndex(query.getViewIndex());
  }

  private Outcome readFromBackend(Query query) {
    int backendIndex = resolveView(query);
    hasExceededSize = false;
    wait = null;
    if (backendIndex < 0) {
      return rejectInvalidQuery(query, describeUnknownView()); // A deployment has just removed it.
    }
    try {
      ReadWait previousWait = query.getWait();
      boolean hasAnswer = previousWait != null && previousWait.tryAnswer(result);
      if (!hasAnswer
          && !reader.read(
              backendIndex,
              query.getKeyGroup(),
              query.getKey(),
              query.getKeyLength(),
              query.getOptions(),
              result)) {
        return redirectOrRefuse(query.getKeyGroup());
      }
      hasExceededSize = result.getJsonLength() > maxReadBytes;
    } catch (ReadSizeExceededException _) {
      hasExceededSize = true;
    } catch (ReadPendingException e) {
      wait = e.getWait();
      return Outcome.PENDING;
    } catch (ReadRefusedException e) {
      return reject(Outcome.PENDING, Objects.requireNonNull(e.getMessage()));
    } catch (InvalidReadException e) {
      return reject(Outcome.INVALID, Objects.requireNonNull(e.getMessage()));
    } catch (Throwable failure) {
      return reject(
          Outcome.FAILED,
          "View %s failed: %s"
              .formatted(catalog.getName(query.getViewIndex()), describeFailure(failure)));
    }
    if (hasExceededSize) {
      return Outcome.FAILED;
    }
    envelope.format(query.getKey(), query.getKeyLength());
    return result.isPresent() ? Outcome.FOUND : Outcome.ABSENT;
  }

  /** The job's code supplies the text, so it may be of any length, or throw. */
  private static String describeFailure(Throwable failure) {
    try {
      String text = failure.toString();
      return text.substring(0, Math.min(text.length(), MAX_FAILURE_CHARS));
    } catch (RuntimeException | StackOverflowError _) {
      return failure.getClass().getName();
    }
  }

  private Outcome redirectOrRefuse(int keyGroup) {
    if (reader.isArriving(keyGroup)) {
      return reject(
          Outcome.RECOVERING,
          "This worker is about to finish a handoff or a recovery of the key. Retry.");
    }
    LocationTable table = locations.getCurrentTable();
    if (table == null) {
      return reject(Outcome.ISOLATED, LocationService.ISOLATED_MESSAGE);
    }
    owner = table.getOwner(keyGroup);
    if (owner.respAddress().equals(locations.getRespAddress())) {
      return reject(Outcome.RECOVERING, "The key's owner is recovering or has no lease. Retry.");
    }
    return Outcome.REDIRECTED;
  }

  private Outcome reject(Outcome outcome, String message) {
    errorMessage = message;
    return outcome;
  }
}
