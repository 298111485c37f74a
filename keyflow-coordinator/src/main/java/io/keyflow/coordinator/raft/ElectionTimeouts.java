package io.keyflow.coordinator.raft;

import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Election timeouts that grow with the disks' latency. A vote needs two fsyncs, so with a constant
 * timeout no candidate would receive one in time from a slow disk.
 */
record ElectionTimeouts(DivisionProperties defaults, DiskLatency disks)
    implements DivisionProperties {
  /** The minimum timeout with fast disks. The maximum is twice the minimum. */
  static final long BASE_MILLIS = 150;

  private static final int FSYNCS_PER_TIMEOUT = 4;

  /** Ratis reads the minimum and then the maximum, and fails if the latter has fallen below it. */
  private static final ThreadLocal<Long> LAST_MIN_MILLIS = ThreadLocal.withInitial(() -> 0L);

  /** Ratis reads its timeouts at every use, but has no method to change them. */
  static void installTimeouts(RaftServer.Division division, DiskLatency disks) {
    RatisInternals.setField(
        division, "divisionProperties", new ElectionTimeouts(division.properties(), disks));
    // Until its first election ends, Ratis uses a separate pair of constant timeouts.
    ((AtomicBoolean) RatisInternals.getField(division, "firstElectionSinceStartup")).set(false);
  }

  @Override
  public TimeDuration minRpcTimeout() {
    long minMillis = computeMinMillis();
    LAST_MIN_MILLIS.set(minMillis);
    return RaftMemberConfig.convertMillis(minMillis);
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    long maxMillis = Math.max(2 * computeMinMillis(), LAST_MIN_MILLIS.get());
    LAST_MIN_MILLIS.remove();
    return RaftMemberConfig.convertMillis(maxMillis);
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return defaults.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return defaults.rpcSlownessTimeout();
  }

  private long computeMinMillis() {
    return Math.max(BASE_MILLIS, FSYNCS_PER_TIMEOUT * disks.getMajorityLatencyMillis());
  }
}
