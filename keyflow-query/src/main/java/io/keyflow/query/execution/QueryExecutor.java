package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import io.keyflow.routing.WorkerLocation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Validates a query, reads it from the backend, and otherwise decides between a redirect and a
 * refusal (invariant Q1). The getters describe the latest query. An answer allocates nothing.
 *
 * <p>Thread ownership: confined to one event loop, or to one thread of the {@link SlowViewPool}.
 */
public final class QueryExecutor implements AutoCloseable {
  /** The index of the view that a query without a view name reads. */
  public static final int DEFAULT_VIEW_INDEX = 0;

  private static final int DURATION_SAMPLE_INTERVAL = 64;

  private final BackendReader reader;
  private final List<String> viewNames;
  private final ByteBuf[] encodedViewNames;
  private final LocationService locations;
  private final SlowViewDetector slowViewDetector;
  private final long maxQueueDelayNanos;
  private final QueryMetrics metrics;
  private final ReadResult result = new ReadResult();
  private final Envelope envelope = new Envelope(result);
  private long readCount;
  private long clockNanos;
  private @Nullable WorkerLocation owner;
  private String errorMessage = "";

  public QueryExecutor(
      QueryBackend backend,
      LocationService locations,
      SlowViewDetector slowViewDetector,
      Duration maxQueueDelay,
      QueryMetrics metrics) {
    this.reader = backend.createReader();
    this.viewNames = backend.getViewNames();
    this.encodedViewNames =
        viewNames.stream()
            .map(name -> Unpooled.wrappedBuffer(name.getBytes(UTF_8)))
            .toArray(ByteBuf[]::new);
    this.locations = locations;
    this.slowViewDetector = slowViewDetector;
    this.maxQueueDelayNanos = maxQueueDelay.toNanos();
    this.metrics = metrics;
  }

  /** Returns the index of the view named at {@code offset}, or -1. An empty name is the default. */
  public int findView(ByteBuf buffer, int offset, int length) {
    if (length == 0) {
      return DEFAULT_VIEW_INDEX;
    }
    for (int index = 0; index < encodedViewNames.length; index++) {
      ByteBuf name = encodedViewNames[index];
      if (name.readableBytes() == length && ByteBufUtil.equals(name, 0, buffer, offset, length)) {
        return index;
      }
    }
    return -1;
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

  long getMaxQueueDelayNanos() {
    return maxQueueDelayNanos;
  }

  /** Returns whether {@code query} must run in the {@link SlowViewPool}. */
  public boolean hasSlowView(Query query) {
    return hasKnownView(query) && slowViewDetector.isSlow(query.getViewIndex());
  }

  void prefetchKeys(QueryBatch batch) {
    if (batch.getSize() < 2) {
      return;
    }
    for (int index = 0; index < batch.getSize(); index++) {
      Query query = batch.getQuery(index);
      if (hasKnownView(query)) {
        reader.addPrefetchKey(
            query.getViewIndex(), query.getKeyGroup(), query.getKey(), query.getKeyLength());
      }
    }
    reader.prefetchKeys();
  }

  /** Executes a query, unless {@code waitStartNanos} is more than the maximum queue delay ago. */
  public Outcome executeQuery(Query query, long waitStartNanos) {
    Outcome outcome = validateAndRead(query, waitStartNanos);
    metrics.countQuery(outcome);
    return outcome;
  }

  /** Returns the answer after {@code FOUND} or {@code ABSENT}. */
  public Envelope getEnvelope() {
    return envelope;
  }

  public NodeStatus getNodeStatus() {
    return locations.getStatus();
  }

  /** Returns the owner after {@code REDIRECTED}. */
  public WorkerLocation getOwner() {
    return Objects.requireNonNull(owner, "No query was redirected");
  }

  /** Returns the cause after an outcome that is neither an answer nor a redirect. */
  public String getErrorMessage() {
    return errorMessage;
  }

  @Override
  public void close() {
    reader.close();
  }

  private boolean hasKnownView(Query query) {
    return query.getViewIndex() >= 0 && query.getViewIndex() < encodedViewNames.length;
  }

  private Outcome validateAndRead(Query query, long waitStartNanos) {
    if (!hasKnownView(query)) {
      return reject(Outcome.INVALID, "Unknown view. The job's views are " + viewNames + ".");
    }
    String keyError = query.getKeyError();
    if (keyError != null) {
      return reject(Outcome.INVALID, keyError);
    }
    long startNanos = clockNanos;
    if (startNanos - waitStartNanos > maxQueueDelayNanos) {
      return reject(
          Outcome.OVERLOADED,
          "The query waited longer than query.max-queue-delay. Retry with backoff.");
    }
    Outcome outcome = readValue(query);
    long durationNanos = updateClock() - startNanos;
    slowViewDetector.recordRead(query.getViewIndex(), durationNanos);
    if ((outcome == Outcome.FOUND || outcome == Outcome.ABSENT)
        && readCount++ % DURATION_SAMPLE_INTERVAL == 0) {
      metrics.recordReadDuration(durationNanos);
    }
    return outcome;
  }

  private Outcome readValue(Query query) {
    int viewIndex = query.getViewIndex();
    try {
      if (!reader.read(
          viewIndex, query.getKeyGroup(), query.getKey(), query.getKeyLength(), result)) {
        return redirectOrRefuse(query.getKeyGroup());
      }
    } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError e) {
      return reject(Outcome.FAILED, "View %s failed: %s".formatted(viewNames.get(viewIndex), e));
    }
    envelope.format(query.getKey(), query.getKeyLength());
    return result.isPresent() ? Outcome.FOUND : Outcome.ABSENT;
  }

  private Outcome redirectOrRefuse(int keyGroup) {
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
