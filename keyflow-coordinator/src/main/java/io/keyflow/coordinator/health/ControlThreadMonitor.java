package io.keyflow.coordinator.health;

import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.StallWatchdog;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Transfers the leadership of a coordinator whose control thread is stuck (S1). Raft would keep it
 * as the leader, because the log has threads of its own.
 *
 * <p>Thread ownership: the liveness thread. Any thread may call the public methods.
 */
public final class ControlThreadMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final NodeEnvironment environment;
  private final CoordinatorGroup group;
  private final Duration timeout;
  private final StallWatchdog watchdog;
  private volatile boolean isLeader;
  private volatile boolean isStuck;
  private int transferCount;

  public ControlThreadMonitor(
      NodeEnvironment environment, CoordinatorGroup group, Duration timeout) {
    this.environment = environment;
    this.group = group;
    this.timeout = timeout;
    this.watchdog = new StallWatchdog(environment.getClock(), CHECK_INTERVAL);
  }

  public void startMonitoring(Scheduler controlThread, Scheduler livenessThread) {
    controlThread.scheduleRepeatedly(CHECK_INTERVAL.dividedBy(2), watchdog::recordProgress);
    livenessThread.scheduleRepeatedly(CHECK_INTERVAL, this::checkProgress);
  }

  public void setLeader(boolean isLeader) {
    this.isLeader = isLeader;
  }

  public boolean isStuck() {
    return isStuck;
  }

  private void checkProgress() {
    Duration stall = watchdog.measureStall();
    isStuck = stall.compareTo(timeout) >= 0;
    if (!isStuck || !isLeader) {
      return;
    }
    List<String> followers =
        CoordinatorConfigurations.listVoterNames(group.getConfiguration()).stream()
            .filter(name -> !name.equals(group.getMemberName()))
            .toList();
    if (followers.isEmpty()) {
      return;
    }
    // The followers' views belong to the control thread, so each follower is tried in turn.
    String successor = followers.get(transferCount++ % followers.size());
    environment
        .getEventLog()
        .recordEvent(
            "leadership_transfer_requested",
            Map.of(
                "coordinator",
                successor,
                "cause",
                "the leader's control thread has been stuck for %d ms"
                    .formatted(stall.toMillis())));
    group.transferLeadership(successor);
  }
}
