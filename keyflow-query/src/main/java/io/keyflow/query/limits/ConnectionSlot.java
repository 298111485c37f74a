package io.keyflow.query.limits;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection's share of {@link ConnectionSlots}, and its latest activity.
 *
 * <p>Thread ownership: the connection's event loop calls the public methods. The lock of the owner
 * guards the rest.
 */
public final class ConnectionSlot {
  /** What a connection has done so far. Lower ranks are evicted first. */
  public enum Rank {
    /** It has not sent a complete request, or no valid token where the node requires one. */
    NO_REQUEST,
    HAS_REQUESTED,
    HAS_READ_STATE
  }

  static final AttributeKey<ConnectionSlot> KEY =
      AttributeKey.valueOf(ConnectionSlot.class, "slot");

  final Channel channel;
  final long id;
  Rank rank = Rank.NO_REQUEST;

  /** The activity by which the owner has sorted this slot. It is never after the latest. */
  long sortedActivityNanos;

  private final @Nullable ConnectionSlots owner;
  private final AtomicLong activityNanos;
  private volatile boolean isBusy;
  private @Nullable Future<?> authenticationDeadline;
  private @Nullable String boundToken;

  ConnectionSlot(@Nullable ConnectionSlots owner, Channel channel, long id, long nowNanos) {
    this.owner = owner;
    this.channel = channel;
    this.id = id;
    sortedActivityNanos = nowNanos;
    activityNanos = new AtomicLong(nowNanos);
  }

  /** Returns the slot of {@code channel}, or one without effect if the channel has none. */
  public static ConnectionSlot getSlot(Channel channel) {
    ConnectionSlot slot = channel.attr(KEY).get();
    return slot != null ? slot : new ConnectionSlot(null, channel, 0, 0);
  }

  /**
   * Closes the connection unless {@link #recordAuthentication} is called within {@code timeout}.
   * Until then, none of its requests protects it from eviction.
   */
  public void requireAuthentication(Duration timeout) {
    Future<?> deadline =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                timeout.toNanos(),
                NANOSECONDS);
    var _ = channel.closeFuture().addListener(_ -> deadline.cancel(false));
    authenticationDeadline = deadline;
  }

  public boolean isAuthenticated() {
    return authenticationDeadline == null;
  }

  public void recordAuthentication() {
    if (authenticationDeadline != null) {
      authenticationDeadline.cancel(false);
      authenticationDeadline = null;
      recordActivity(Rank.HAS_REQUESTED, System.nanoTime());
    }
  }

  /** Records that the connection's further replies and pushes rely on {@code token}. */
  public void bindToken(String token) {
    boundToken = token;
  }

  /** Closes the connection if it relies on a token that {@code isAccepted} refuses. */
  public void closeIfTokenWithdrawn(Predicate<String> isAccepted) {
    if (boundToken != null && !isAccepted.test(boundToken)) {
      var _ = channel.close();
    }
  }

  /** Records a complete request, or progress of a reply. */
  public void recordActivity(Rank minRank, long nowNanos) {
    if (!isAuthenticated()) {
      return;
    }
    activityNanos.setOpaque(nowNanos);
    if (rank.compareTo(minRank) < 0 && owner != null) {
      owner.raiseRank(this, minRank);
    }
  }

  public long getActivityNanos() {
    return activityNanos.getOpaque();
  }

  /** A connection is busy, and is not evicted, while the node computes its reply. */
  public void setBusy(boolean isBusy) {
    this.isBusy = isBusy && isAuthenticated();
  }

  boolean isBusy() {
    return isBusy;
  }
}
