package io.keyflow.state.store;

import io.keyflow.state.StateLayout;
import io.keyflow.state.table.KeyGroup;

/**
 * The source time of a store, and the TTL rule that runs on it (K6).
 *
 * <p>Thread ownership: the writer sets the time; any thread reads it.
 */
final class ExpiryClock {
  private volatile long ttlMillis;
  private volatile boolean isExpiryLogged;
  private volatile long sourceTimeMillis = Long.MIN_VALUE;

  /** Keys up to this timestamp had expired in a checkpoint, possibly under a shorter TTL. */
  private volatile long maxExpiredTimestamp = Long.MIN_VALUE;

  ExpiryClock(StateLayout layout) {
    ttlMillis = layout.ttlMillis();
    isExpiryLogged = layout.isExpiryLogged();
  }

  void setTtl(StateLayout layout) {
    ttlMillis = layout.ttlMillis();
    isExpiryLogged = layout.isExpiryLogged();
  }

  boolean hasTtl() {
    return ttlMillis != StateLayout.NO_TTL;
  }

  long getSourceTime() {
    return sourceTimeMillis;
  }

  void setSourceTime(long sourceTimeMillis) {
    this.sourceTimeMillis = sourceTimeMillis;
  }

  long getMaxExpiredTimestamp() {
    return maxExpiredTimestamp;
  }

  void setMaxExpiredTimestamp(long timestamp) {
    maxExpiredTimestamp = timestamp;
  }

  /** Returns the greatest timestamp for which {@link #isExpired(long)} holds. */
  long computeExpiryBound() {
    long now = sourceTimeMillis;
    return ttlMillis == StateLayout.NO_TTL || now < Long.MIN_VALUE + ttlMillis
        ? maxExpiredTimestamp
        : Math.max(maxExpiredTimestamp, now - ttlMillis);
  }

  /** Like {@link #isExpired(long)}, within the limit of the key's group. */
  boolean isExpired(KeyGroup group, long timestamp) {
    return isExpired(timestamp) && timestamp <= group.getMaxExpiredTimestamp();
  }

  /** Returns whether readers treat a key as absent although it has not been removed. */
  boolean isHidden(KeyGroup group, long timestamp) {
    return isExpired(group, timestamp) && (!isExpiryLogged || timestamp <= maxExpiredTimestamp);
  }

  /** Returns the source time up to which the keys of {@code group} have expired. */
  long getSourceTime(KeyGroup group) {
    long limit = group.getMaxExpiredTimestamp();
    return limit == Long.MAX_VALUE || ttlMillis == StateLayout.NO_TTL || !isExpired(limit + 1)
        ? sourceTimeMillis
        : Math.min(sourceTimeMillis, limit + ttlMillis);
  }

  /** Returns true if a key whose last change has {@code timestamp} has expired. */
  boolean isExpired(long timestamp) {
    long now = sourceTimeMillis;
    return timestamp <= maxExpiredTimestamp
        || (ttlMillis != StateLayout.NO_TTL && now > timestamp && now - timestamp >= ttlMillis);
  }

  /**
   * Returns the timestamp of a change. A record with an old timestamp does not shorten a key's
   * life. A store without TTL keeps timestamps too, so that an upgrade can add a TTL.
   */
  long getChangeTimestamp(long previousTimestamp, long recordTimestamp) {
    return Math.max(Math.max(previousTimestamp, recordTimestamp), sourceTimeMillis);
  }
}
