package io.keyflow.coordinator.reconfiguration;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.health.CoordinatorView;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The members' views during one phase of a change, the leader's own included. Confined to the
 * control thread.
 */
final class MemberViews {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LeaderContext context;
  private final CoordinatorGroup group;
  private final Map<String, Optional<CoordinatorView>> viewsByName = new HashMap<>();
  private final Set<String> pendingNames = new HashSet<>();
  private long nextPollNanos;

  MemberViews(LeaderContext context, CoordinatorGroup group) {
    this.context = context;
    this.group = group;
  }

  /** Call it in each step. */
  void pollIfDue(List<String> names) {
    if (context.getLoop().hasReached(nextPollNanos)) {
      nextPollNanos = context.getNowNanos() + POLL_INTERVAL.toNanos();
      for (String name : names) {
        if (pendingNames.add(name)) {
          var _ = pollMember(name).thenRun(() -> pendingNames.remove(name));
        }
      }
    }
  }

  /** The result completes on the control thread, when the member has replied or timed out. */
  CompletableFuture<?> pollMember(String name) {
    return group
        .fetchView(name)
        .thenApply(MemberViews::parseView)
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .thenAcceptAsync(view -> viewsByName.put(name, view), context.getLoop());
  }

  /** Returns empty if the latest poll has failed. */
  Optional<CoordinatorView> findView(String name) {
    return viewsByName.getOrDefault(name, Optional.empty());
  }

  boolean isReady(String name) {
    return findView(name).filter(CoordinatorView::getReady).isPresent();
  }

  /** Throws if a worker that reaches a majority of the present voters would then reach none. */
  void checkLeasesContinue(CoordinatorConfiguration current, CoordinatorConfiguration next) {
    Set<Long> workers = listWorkersWithMajority(current);
    Set<Long> cutOff = new HashSet<>(workers);
    cutOff.removeAll(listWorkersWithMajority(next));
    if (!cutOff.isEmpty()) {
      throw MemberChanges.createRefusal(
          "%d of %d workers would reach no majority of the remaining coordinators, and lose their leases. `keyflow status` names the coordinator that they miss; repair or remove that one first."
              .formatted(cutOff.size(), workers.size()));
    }
  }

  private Set<Long> listWorkersWithMajority(CoordinatorConfiguration configuration) {
    List<String> voters = CoordinatorConfigurations.listVoterNames(configuration);
    Map<Long, Integer> voterCountsByWorker = new HashMap<>();
    voters.stream()
        .flatMap(name -> findView(name).stream())
        .flatMap(view -> view.getHeartbeatSequencesMap().keySet().stream())
        .forEach(worker -> voterCountsByWorker.merge(worker, 1, Integer::sum));
    int majorityCount = CoordinatorConfigurations.getMajorityCount(voters.size());
    voterCountsByWorker.values().removeIf(count -> count < majorityCount);
    return voterCountsByWorker.keySet();
  }

  private static CoordinatorView parseView(byte[] encoded) {
    try {
      return CoordinatorView.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }
}
