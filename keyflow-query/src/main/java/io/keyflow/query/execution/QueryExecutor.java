package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.limits.OverloadDetector;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Validates a query, reads it from the backend, and otherwise decides between a redirect and a
 * refusal (invariant Q1). The getters describe the latest query. An answer allocates nothing.
 *
 * <p>Thread ownership: confined to one event loop.
 */
public final class QueryExecutor implements AutoCloseable {
  /** The index of the view that a query without a view name reads. */
  public static final int DEFAULT_VIEW_INDEX = 0;

  private static final int DURATION_SAMPLE_INTERVAL = 64;

  private final BackendReader reader;
  private final List<String> viewNames;
  private final ByteBuf[] encodedViewNames;
  private final LocationService locations;
  private final OverloadDetector overloadDetector;
  private final QueryMetrics metrics;
  private final byte[] key = new byte[KeyGroups.MAX_KEY_BYTES];
  private final ByteBuf keyBuffer = Unpooled.wrappedBuffer(key);
  private final ReadResult result = new ReadResult();
  private final Envelope envelope = new Envelope(result);
  private long readCount;
  private int keyGroup;
  private @Nullable WorkerLocation owner;
  private String errorMessage = "";

  public QueryExecutor(
      QueryBackend backend,
      LocationService locations,
      OverloadDetector overloadDetector,
      QueryMetrics metrics) {
    this.reader = backend.createReader();
    this.viewNames = backend.getViewNames();
    this.encodedViewNames =
        viewNames.stream()
            .map(name -> Unpooled.wrappedBuffer(name.getBytes(UTF_8)))
            .toArray(ByteBuf[]::new);
    this.locations = locations;
    this.overloadDetector = overloadDetector;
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

  /** Queries the key at {@code keyOffset} in a view that {@link #findView} returned. */
  public Outcome executeQuery(int viewIndex, ByteBuf buffer, int keyOffset, int keyLength) {
    Outcome outcome = validateAndRead(viewIndex, buffer, keyOffset, keyLength);
    metrics.countQuery(outcome);
    return outcome;
  }

  /** Returns the answer after {@code FOUND} or {@code ABSENT}. */
  public Envelope getEnvelope() {
    return envelope;
  }

  /** Returns the key group after {@code REDIRECTED}. */
  public int getKeyGroup() {
    return keyGroup;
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

  private Outcome validateAndRead(int viewIndex, ByteBuf buffer, int keyOffset, int keyLength) {
    if (viewIndex < 0 || viewIndex >= viewNames.size()) {
      return reject(Outcome.INVALID, "Unknown view. The job's views are " + viewNames + ".");
    }
    if (keyLength > key.length) {
      return reject(
          Outcome.INVALID,
          "The key has %d bytes; the limit is %d.".formatted(keyLength, key.length));
    }
    buffer.getBytes(keyOffset, key, 0, keyLength);
    if (!ByteBufUtil.isText(keyBuffer, 0, keyLength, UTF_8)) {
      return reject(Outcome.INVALID, "The key is not valid UTF-8.");
    }
    long startNanos = System.nanoTime();
    if (overloadDetector.isOverloaded(startNanos)) {
      return reject(
          Outcome.OVERLOADED,
          "The query waited longer than query.max-queue-delay. Retry with backoff.");
    }
    keyGroup = KeyGroups.getKeyGroup(key, 0, keyLength);
    try {
      if (!reader.read(viewIndex, keyGroup, key, keyLength, result)) {
        return redirectOrRefuse();
      }
    } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError e) {
      return reject(Outcome.FAILED, "View %s failed: %s".formatted(viewNames.get(viewIndex), e));
    }
    envelope.format(key, keyLength);
    if (readCount++ % DURATION_SAMPLE_INTERVAL == 0) {
      metrics.recordReadDuration(System.nanoTime() - startNanos);
    }
    return result.isPresent() ? Outcome.FOUND : Outcome.ABSENT;
  }

  private Outcome redirectOrRefuse() {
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
