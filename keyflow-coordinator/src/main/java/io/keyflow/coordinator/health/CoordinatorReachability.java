package io.keyflow.coordinator.health;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.coordinator.liveness.FailureDetector;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.protocol.health.CoordinatorLabels;
import io.keyflow.protocol.health.CoordinatorView;
import io.keyflow.protocol.health.CredentialWarning;
import io.keyflow.runtime.AccessMonitor;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What this coordinator can reach, whether it leads or follows.
 *
 * <p>Thread ownership: confined to the control thread. It outlives terms.
 */
public final class CoordinatorReachability {
  private static final Duration PROBE_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration LABEL_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration TRANSFER_HISTORY_DURATION = Duration.ofMinutes(5);

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final FailureDetector detector;
  private final List<AccessMonitor> retiredMonitors = new ArrayList<>();
  private List<AccessMonitor> monitors = List.of();
  private final Map<String, CoordinatorLabels> labelsByPeer = new HashMap<>();
  private final Deque<Long> transferTimesNanos = new ArrayDeque<>();

  /** {@code probes} is the result of {@link DependencyProbes#createProbes}. */
  public CoordinatorReachability(
      NodeEnvironment environment,
      Scheduler scheduler,
      FailureDetector detector,
      Map<String, AccessProbe> probes) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.detector = detector;
    replaceProbes(probes);
  }

  /** Probes the dependencies of a newly deployed job from now on. */
  public void replaceProbes(Map<String, AccessProbe> probes) {
    retiredMonitors.addAll(monitors);
    monitors =
        probes.entrySet().stream()
            .map(
                entry ->
                    new AccessMonitor(
                        environment,
                        scheduler,
                        entry.getKey(),
                        entry.getValue()::checkAccess,
                        entry.getValue()::closeConnections))
            .toList();
  }

  /** Probes the dependencies for the life of the node. Any thread may call it. */
  public void startProbing(CoordinatorGroup group) {
    scheduler.scheduleRepeatedly(LABEL_POLL_INTERVAL, () -> fetchMissingLabels(group));
    scheduler.scheduleRepeatedly(
        PROBE_CHECK_INTERVAL,
        () -> {
          monitors.forEach(monitor -> monitor.advance(true));
          retiredMonitors.removeIf(AccessMonitor::tryClose);
        });
  }

  public FailureDetector getFailureDetector() {
    return detector;
  }

  public CoordinatorView createView() {
    CoordinatorView.Builder view =
        CoordinatorView.newBuilder().putAllHeartbeatSequences(detector.findResponsiveWorkers());
    monitors.forEach(monitor -> monitor.createReport().ifPresent(view::addAccessReports));
    return view.addAllCredentialWarnings(getCredentialWarnings()).build();
  }

  List<CredentialWarning> getCredentialWarnings() {
    return environment.getCredentialWarnings();
  }

  /** Returns empty labels if the peer has never answered this process. */
  CoordinatorLabels getLabels(String peerName) {
    return labelsByPeer.getOrDefault(peerName, CoordinatorLabels.getDefaultInstance());
  }

  void recordLabels(String peerName, CoordinatorView view) {
    labelsByPeer.put(peerName, view.getNode());
  }

  /** Lets a later leader name the zone of a coordinator that it has never reached as the leader. */
  private void fetchMissingLabels(CoordinatorGroup group) {
    labelsByPeer.keySet().retainAll(group.getPeerNames());
    for (String peerName : group.getPeerNames()) {
      if (!labelsByPeer.containsKey(peerName)) {
        var _ =
            group
                .fetchView(peerName)
                .thenApply(FollowerViews::parseView)
                .thenAcceptAsync(view -> recordLabels(peerName, view), scheduler);
      }
    }
  }

  void recordTransfer() {
    transferTimesNanos.add(environment.getClock().getElapsedNanos());
  }

  /** Returns how often this coordinator has recently tried to transfer its leadership. */
  int countRecentTransfers() {
    long nowNanos = environment.getClock().getElapsedNanos();
    transferTimesNanos.removeIf(time -> nowNanos - time > TRANSFER_HISTORY_DURATION.toNanos());
    return transferTimesNanos.size();
  }
}
