package io.keyflow.coordinator.reconfiguration;

import static io.keyflow.protocol.CoordinatorConfigurations.getPhaseName;
import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.MemberChange;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records the coordinators in the log, and adds or removes one at a time (C10, L8):
 *
 * <pre>
 * add     → ADDING    the node has replied, and has an empty disk
 * ADDING  → PROMOTED  all workers reach it, it has caught up and votes in Raft, and it is ready
 * remove  → DEMOTED   a majority of the members, with and without it, is ready
 * DEMOTED → REMOVING  it does not lead, and the previous configuration's leases have expired
 * ADDING  → REMOVING  an operator cancels the addition
 * PROMOTED → done     the previous configuration's leases have expired
 * REMOVING → done     the Raft group has dropped it
 * </pre>
 *
 * <p>Invariant: leases of at most two configurations exist, and these differ by one voter, so their
 * majorities share a coordinator.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class Reconfiguration implements LeaderComponent {
  /** {@code change} returns its argument once the configuration has the requested change. */
  private record Request(
      UnaryOperator<CoordinatorConfiguration> change,
      CompletableFuture<CoordinatorConfiguration> result) {}

  /**
   * The configuration as of the leader's latest step.
   *
   * @param message what a change waits for, a warning about the member count, or empty text
   */
  public record State(CoordinatorConfiguration configuration, String message) {}

  private final LeaderContext context;
  private final CoordinatorGroup group;
  private final CommandWriter writer;
  private final Deque<Request> requests = new ArrayDeque<>();
  private CoordinatorConfiguration current;
  private @Nullable ChangePhase phase;
  private Optional<String> awaitedCondition = Optional.empty();

  public Reconfiguration(LeaderContext context, CoordinatorGroup group) {
    this.context = context;
    this.group = group;
    this.writer = new CommandWriter(context);
    this.current = context.getMetadata().getCoordinators();
  }

  /** Completes with the configuration once the log has the start of the addition. */
  public CompletableFuture<CoordinatorConfiguration> addMember(NodeAddress address) {
    if (MemberChanges.isChanging(current, address) && MemberChanges.isAddition(current)) {
      return CompletableFuture.completedFuture(current);
    }
    MemberChanges.checkAddition(current, address);
    return group
        .fetchReport(address)
        .exceptionally(
            failure -> {
              throw MemberChanges.createRefusal(
                  "No coordinator replies at %s (%s). Start it first, with the present members in cluster.coordinators."
                      .formatted(address, ChangePhase.describeFailure(failure)));
            })
        .thenComposeAsync(
            candidate -> submitRequest(latest -> startAddition(latest, address, candidate)),
            context.getLoop());
  }

  /** Completes with the configuration once the log has the start of the removal. */
  public CompletableFuture<CoordinatorConfiguration> removeMember(NodeAddress address) {
    var views = new MemberViews(context, group);
    List<String> names = listMemberNames(current);
    return CompletableFuture.allOf(
            names.stream().map(views::pollMember).toArray(CompletableFuture[]::new))
        .thenCompose(
            _ -> {
              Set<String> readyNames =
                  names.stream().filter(views::isReady).collect(Collectors.toSet());
              return submitRequest(
                  latest -> {
                    if (MemberChanges.isChanging(latest, address)
                        && !MemberChanges.isAddition(latest)) {
                      return latest;
                    }
                    CoordinatorConfiguration next =
                        MemberChanges.startRemoval(latest, address, readyNames);
                    views.checkLeasesContinue(latest, next);
                    return next;
                  });
            });
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    CoordinatorConfiguration previous = current;
    current = context.getMetadata().getCoordinators();
    if (!previous.getChange().equals(current.getChange())) {
      recordEvent(previous);
    }
    advanceRequest();
    CoordinatorConfiguration observed = group.getConfiguration();
    if (observed.getVersion() == current.getVersion() && !observed.equals(current)) {
      proposeConfiguration(MemberChanges.startNextVersion(observed).build());
    }
    if (current.hasChange()) {
      if (phase == null || !phase.isPhaseOf(current)) {
        phase = new ChangePhase(context, group, current);
      }
      awaitedCondition = phase.advance();
      if (awaitedCondition.isEmpty()) {
        proposeConfiguration(MemberChanges.finishPhase(current));
      }
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    String message = getState().message();
    if (!message.isEmpty()) {
      reasons.add(new WaitReason(WaitReason.Code.COORDINATOR_CHANGE, message));
    }
  }

  public State getState() {
    int memberCount = current.getMembersCount();
    if (current.hasChange()) {
      return new State(current, describeChange());
    }
    return new State(
        current,
        memberCount == 2 || memberCount == 4
            ? "The cluster has %d coordinators, which is no safer than %d. Add or remove one with `keyflow coordinators`."
                .formatted(memberCount, memberCount - 1)
            : "");
  }

  private CoordinatorConfiguration startAddition(
      CoordinatorConfiguration latest, NodeAddress address, CoordinatorReport candidate) {
    if (MemberChanges.isChanging(latest, address) && MemberChanges.isAddition(latest)) {
      return latest;
    }
    return MemberChanges.startAddition(
        latest, context.getMetadata().getClusterId(), address, candidate);
  }

  private CompletableFuture<CoordinatorConfiguration> submitRequest(
      UnaryOperator<CoordinatorConfiguration> change) {
    var request = new Request(change, new CompletableFuture<>());
    requests.add(request);
    context.getLoop().requestStep();
    return request.result();
  }

  private void advanceRequest() {
    Request request = requests.peek();
    if (request == null) {
      return;
    }
    try {
      CoordinatorConfiguration next = request.change().apply(current);
      if (next.equals(current)) {
        requests.remove().result().complete(current);
      } else {
        proposeConfiguration(next);
      }
    } catch (OperationException e) {
      requests.remove().result().completeExceptionally(e);
    }
  }

  private void proposeConfiguration(CoordinatorConfiguration next) {
    writer.proposeCommand(MetadataCommand.newBuilder().setCoordinators(next));
  }

  private String describeChange() {
    CoordinatorMember member = MemberChanges.getChangingMember(current);
    return "%s at %s is being %s%s.%s"
        .formatted(
            member.getName(),
            member.getAddress(),
            MemberChanges.isAddition(current) ? "added" : "removed",
            awaitedCondition.map(": "::concat).orElse(""),
            current.getChange().getPhase() == MemberChange.Phase.PHASE_ADDING
                ? " `keyflow coordinators remove %s` cancels it.".formatted(member.getAddress())
                : "");
  }

  private void recordEvent(CoordinatorConfiguration previous) {
    CoordinatorMember member =
        MemberChanges.getChangingMember(current.hasChange() ? current : previous);
    String endState = MemberChanges.isAddition(previous) ? "ADDED" : "REMOVED";
    context.recordEvent(
        "coordinator_membership_changed",
        Map.of(
            "coordinator",
            member.getName(),
            "address",
            member.getAddress(),
            "phase",
            current.hasChange() ? getPhaseName(current.getChange()) : endState,
            "configuration_id",
            current.getId()));
  }
}
