package io.keyflow.query.subscription;

import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.execution.QueryResult;

/** One subscription of a {@link Subscriber}. Confined to its event loop. */
public final class Subscription {
  /** A refusal that is shorter, as for the fill of a small index, is not reported. */
  private static final long MIN_REPORTED_REFUSAL_NANOS = 2_000_000_000;

  private static final long NOT_REFUSED = Long.MIN_VALUE;

  final Subscriber subscriber;
  final WatchedKey target;

  private final String name;
  private long pushedAttempt = QueryBackend.NOT_SERVED;
  private long pushedVersion;
  private long pushedChecksum;
  private boolean hasPushedFailure;
  private long refusalStartNanos = NOT_REFUSED;

  Subscription(Subscriber subscriber, WatchedKey target, String name) {
    this.subscriber = subscriber;
    this.target = target;
    this.name = name;
  }

  /** Returns what the client calls this subscription. It is unique within the connection. */
  public String getName() {
    return name;
  }

  long getPushedAttempt() {
    return pushedAttempt;
  }

  /** Makes the next result count as new. */
  void forgetPush() {
    pushedAttempt = QueryBackend.NOT_SERVED;
    hasPushedFailure = false;
  }

  /** Returns whether {@code answer} differs from what the client has last received. */
  boolean recordAnswer(QueryResult answer) {
    long checksum = answer.getTableValueChecksum();
    boolean isNew =
        hasPushedFailure
            || answer.getAttempt() != pushedAttempt
            || answer.getVersion() != pushedVersion
            || checksum != pushedChecksum;
    pushedChecksum = checksum;
    pushedAttempt = answer.getAttempt();
    pushedVersion = answer.getVersion();
    hasPushedFailure = false;
    refusalStartNanos = NOT_REFUSED;
    return isNew;
  }

  /** Returns whether reads have been refused for so long that the client must now learn it. */
  boolean recordRefusal(long nowNanos) {
    if (refusalStartNanos == NOT_REFUSED) {
      refusalStartNanos = nowNanos;
    }
    return nowNanos - refusalStartNanos >= MIN_REPORTED_REFUSAL_NANOS && recordFailure();
  }

  /** Returns whether the client has yet to learn that the view fails. */
  boolean recordFailure() {
    boolean isNew = !hasPushedFailure;
    hasPushedFailure = true;
    return isNew;
  }
}
