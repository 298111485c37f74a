package io.keyflow.bench.check;

import io.keyflow.bench.check.Violations.Promise;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Checks each answer against P3, P4 and P5. A request notes what every client of this process had
 * received when it was sent, and its answer must not be older than that. This uses no clock, and is
 * stricter than P5, which orders only the reads of one client. Changes of a key's owner within an
 * attempt are recorded for {@link HandoffLog}.
 *
 * <p>Thread-safe. Call {@link #beginRequest} before sending and {@link #checkReply} after
 * receiving.
 */
public final class AnswerChecker {
  /** The other bits hold the attempt, which each restore raises by about a million. */
  private static final int VALUE_BITS = 36;

  private static final long MAX_VALUE = (1L << VALUE_BITS) - 1;

  /**
   * A query in flight.
   *
   * @param dueCount the number of the parcel's scans that a fresh answer reflects
   */
  public record Request(
      long id,
      int parcelIndex,
      long sentMillis,
      int dueCount,
      long minAttempt,
      long minVersion,
      long minScanCount,
      long ownerTick) {}

  private final Oracle oracle;
  private final Violations violations;
  private final HistoryWriter history;
  private final AttemptSpans attemptSpans = new AttemptSpans();
  private final AtomicLong maxAttempt = new AtomicLong();
  private final OwnerAnswers ownerAnswers = new OwnerAnswers();
  private final Map<Integer, Request> nextPushRequests = new ConcurrentHashMap<>();
  private final LongAdder rolledBackReadCount = new LongAdder();

  // Per parcel, the greatest (attempt, value) received, with the attempt in the high bits.
  private final AtomicLongArray maxVersions;
  private final AtomicLongArray maxScanCounts;

  /** Per parcel, a time by which {@link #maxScanCounts} had been received. Written before it. */
  private final AtomicLongArray maxScanCountMillis;

  public AnswerChecker(Oracle oracle, Violations violations, HistoryWriter history) {
    this.oracle = oracle;
    this.violations = violations;
    this.history = history;
    maxVersions = new AtomicLongArray(oracle.getLocalParcelCount());
    maxScanCounts = new AtomicLongArray(oracle.getLocalParcelCount());
    maxScanCountMillis = new AtomicLongArray(oracle.getLocalParcelCount());
  }

  public Request beginRequest(int parcelIndex, long nowMillis) {
    int index = oracle.getShard().toLocalIndex(parcelIndex);
    boolean isKnown = index < maxVersions.length();
    return new Request(
        history.writeRequest(parcelIndex, nowMillis),
        parcelIndex,
        nowMillis,
        oracle.getDueCount(parcelIndex),
        maxAttempt.get(),
        isKnown ? maxVersions.get(index) : 0,
        isKnown ? maxScanCounts.get(index) : 0,
        ownerAnswers.getTick());
  }

  /**
   * Returns the parsed answer, or null if it violates a promise.
   *
   * @param node the address that replied, or null if a routing client chose it
   */
  public @Nullable LocationAnswer checkReply(
      Request request, byte[] json, @Nullable String node, long nowMillis) {
    history.writeReply(request.id(), json, node, nowMillis);
    return checkAnswer(request, json, node, nowMillis);
  }

  /**
   * Checks a push as the answer to a query that was sent when the parcel's previous push arrived,
   * by a client that had received nothing else. Later queries must not be older than the push.
   */
  public @Nullable LocationAnswer checkPush(int parcelIndex, byte[] json, long nowMillis) {
    history.writePush(parcelIndex, json, nowMillis);
    Request request =
        nextPushRequests.getOrDefault(parcelIndex, createPushRequest(parcelIndex, 0, 0, 0));
    LocationAnswer answer = checkAnswer(request, json, null, nowMillis);
    if (answer != null) {
      nextPushRequests.put(
          parcelIndex,
          createPushRequest(
              parcelIndex, answer.attempt(), answer.version(), answer.getScanCount()));
    }
    return answer;
  }

  /** Returns whether the parcel's last push reflects all of its scans. */
  public boolean hasFinalPush(int parcelIndex) {
    Request request = nextPushRequests.get(parcelIndex);
    return request != null
        && (request.minScanCount() & MAX_VALUE) == oracle.getProducedCount(parcelIndex);
  }

  /** Checks that the parcel's subscription has missed no change for good. */
  public void checkFinalPush(int parcelIndex) {
    if (!hasFinalPush(parcelIndex)) {
      violations.addViolation(
          Promise.P3,
          "The last push for %s lacks some of its %d scans"
              .formatted(
                  oracle.getModel().getParcelId(parcelIndex),
                  oracle.getProducedCount(parcelIndex)));
    }
  }

  private static Request createPushRequest(
      int parcelIndex, long attempt, long version, long scanCount) {
    return new Request(
        0,
        parcelIndex,
        0,
        0,
        attempt,
        packValue(attempt, version),
        packValue(attempt, scanCount),
        0);
  }

  private @Nullable LocationAnswer checkAnswer(
      Request request, byte[] json, @Nullable String node, long nowMillis) {
    LocationAnswer answer;
    try {
      answer = LocationAnswer.parseJson(json);
    } catch (JacksonException exception) {
      violations.addViolation(
          Promise.P6,
          "Malformed answer %s: %s"
              .formatted(new String(json, StandardCharsets.UTF_8), exception.getOriginalMessage()));
      return null;
    }
    attemptSpans.recordAnswer(answer.attempt(), request.sentMillis(), nowMillis);
    boolean hasValidContent = checkContent(request, answer);
    boolean hasValidOwner = checkOwner(request, answer, node);
    boolean hasValidOrder = checkOrder(request, answer, nowMillis);
    return hasValidContent && hasValidOwner && hasValidOrder ? answer : null;
  }

  /** Checks that the newest answer and push for each parcel reflect all of its scans. */
  public void checkFinalState() {
    checkFinalState(
        IntStream.range(0, maxScanCounts.length()).map(oracle.getShard()::toParcelIndex).toArray());
  }

  /** Like {@link #checkFinalState()}, for the answers of {@code parcels} only. */
  public void checkFinalState(int[] parcels) {
    nextPushRequests.keySet().forEach(this::checkFinalPush);
    for (int parcelIndex : parcels) {
      long scanCount = maxScanCounts.get(oracle.getShard().toLocalIndex(parcelIndex)) & MAX_VALUE;
      if (scanCount != oracle.getProducedCount(parcelIndex)) {
        violations.addViolation(
            Promise.P3,
            "The last answer for %s has scan_count %d, expected %d"
                .formatted(
                    oracle.getModel().getParcelId(parcelIndex),
                    scanCount,
                    oracle.getProducedCount(parcelIndex)));
      }
    }
  }

  public AttemptSpans getAttemptSpans() {
    return attemptSpans;
  }

  /** Returns how often a new attempt returned fewer scans than an older one, which P5 permits. */
  public long getRolledBackReadCount() {
    return rolledBackReadCount.sum();
  }

  private boolean checkContent(Request request, LocationAnswer answer) {
    return oracle
        .findLocationError(request.parcelIndex(), answer)
        .map(error -> rejectAnswer(Promise.P3, request, answer, error))
        .orElse(true);
  }

  private boolean checkOwner(Request request, LocationAnswer answer, @Nullable String node) {
    if (answer.attempt() < request.minAttempt()) {
      return rejectAnswer(
          Promise.P4,
          request,
          answer,
          "attempt %d was received before the query was sent to %s"
              .formatted(request.minAttempt(), node == null ? "the cluster" : node));
    }
    if (answer.attempt() > maxAttempt.get()) {
      maxAttempt.accumulateAndGet(answer.attempt(), Math::max);
    }
    if (node != null) {
      ownerAnswers
          .recordAnswer(
              answer.attempt(), answer.key(), node, request.ownerTick(), request.sentMillis())
          .ifPresent(violations::addOwnerHistory);
    }
    return true;
  }

  private boolean checkOrder(Request request, LocationAnswer answer, long nowMillis) {
    int index = oracle.getShard().toLocalIndex(request.parcelIndex());
    if (index >= maxVersions.length() || answer.attempt() < request.minAttempt()) {
      return true;
    }
    long version = packValue(answer.attempt(), answer.version());
    long scanCount = packValue(answer.attempt(), answer.getScanCount());
    maxVersions.accumulateAndGet(index, version, Math::max);
    long earlierMillis = maxScanCountMillis.get(index);
    if (scanCount > maxScanCounts.get(index)) {
      maxScanCountMillis.accumulateAndGet(index, nowMillis, Math::max);
    }
    maxScanCounts.accumulateAndGet(index, scanCount, Math::max);
    if (version < request.minVersion() || scanCount < request.minScanCount()) {
      return rejectAnswer(
          Promise.P5,
          request,
          answer,
          "version %d and scan_count %d were received before the query was sent"
              .formatted(request.minVersion() & MAX_VALUE, request.minScanCount() & MAX_VALUE));
    }
    if (answer.getScanCount() < (request.minScanCount() & MAX_VALUE)) {
      rolledBackReadCount.increment();
      violations
          .getRolledBackReads()
          .addRead(
              new RolledBackReads.Read(
                  request.minScanCount() >>> VALUE_BITS,
                  earlierMillis,
                  answer.attempt(),
                  nowMillis,
                  answer.key()));
    }
    return true;
  }

  /** Records a violation and returns false. */
  private boolean rejectAnswer(
      Promise promise, Request request, LocationAnswer answer, String cause) {
    violations.addViolation(
        promise, "%s for a query sent at %d: %s".formatted(answer, request.sentMillis(), cause));
    return false;
  }

  private static long packValue(long attempt, long value) {
    return (attempt << VALUE_BITS) | Math.clamp(value, 0, MAX_VALUE);
  }
}
