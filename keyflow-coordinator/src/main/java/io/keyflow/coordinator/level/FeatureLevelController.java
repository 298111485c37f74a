package io.keyflow.coordinator.level;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.level.FeatureLevelStatus.Node;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.protocol.health.CoordinatorView;
import io.keyflow.protocol.health.NodeVersion;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Raises the feature level when an operator asks for it and every node supports the new one (V1).
 *
 * <p>A node can restart with an earlier version between that check and the commit. {@link
 * Membership} then refuses a worker, and a coordinator stops at the entry.
 */
public final class FeatureLevelController implements LeaderComponent {
  private static final int MAX_NAMED_NODE_COUNT = 10;

  private final LeaderContext context;
  private final Membership membership;
  private final CoordinatorGroup group;
  private final CommandWriter writer;
  private final List<CompletableFuture<Integer>> pendingRaises = new ArrayList<>();
  private int targetLevel;

  public FeatureLevelController(
      LeaderContext context, Membership membership, CoordinatorGroup group) {
    this.context = context;
    this.membership = membership;
    this.group = group;
    this.writer = new CommandWriter(context);
  }

  /** Asks the followers, so that one that has just restarted is shown with its new version. */
  public CompletableFuture<FeatureLevelStatus> fetchStatus() {
    List<CompletableFuture<Node>> followers =
        group.getPeerNames().stream().map(this::fetchFollower).toList();
    return CompletableFuture.allOf(followers.toArray(CompletableFuture[]::new))
        .thenApplyAsync(
            _ -> createStatus(followers.stream().map(CompletableFuture::join)), context.getLoop());
  }

  /** Raises the level to the highest that any node supports, or names the nodes that lack it. */
  public CompletableFuture<FeatureLevelStatus> raiseLevel() {
    return fetchStatus()
        .thenCompose(
            status ->
                startRaise(status)
                    .thenApply(level -> new FeatureLevelStatus(level, status.nodes())));
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    int level = FeatureLevels.getLevelNumber(context.getMetadata());
    if (level < targetLevel) {
      writer.proposeCommand(
          MetadataCommand.newBuilder().setRaiseFeatureLevel(targetLevel),
          () -> context.recordEvent("feature_level_raised", Map.of("feature_level", targetLevel)));
    } else if (!pendingRaises.isEmpty()) {
      List<CompletableFuture<Integer>> completedRaises = List.copyOf(pendingRaises);
      pendingRaises.clear();
      completedRaises.forEach(raise -> raise.complete(level));
    }
  }

  private CompletableFuture<Integer> startRaise(FeatureLevelStatus status) {
    int level = status.getTargetLevel();
    List<Node> outdatedNodes =
        status.nodes().stream().filter(node -> node.maxFeatureLevel() < level).toList();
    if (!outdatedNodes.isEmpty()) {
      throw new OperationException(
          OperationException.Reason.REJECTED,
          "The feature level stays %d, because %d nodes are unreachable or lack level %d: %s. Upgrade, start or remove them."
              .formatted(
                  status.featureLevel(),
                  outdatedNodes.size(),
                  level,
                  outdatedNodes.stream()
                      .limit(MAX_NAMED_NODE_COUNT)
                      .map(node -> "%s (%s)".formatted(node.name(), node.version()))
                      .collect(Collectors.joining(", "))));
    }
    targetLevel = Math.max(targetLevel, level);
    var raise = new CompletableFuture<Integer>();
    pendingRaises.add(raise);
    context.getLoop().requestStep();
    return raise;
  }

  private CompletableFuture<Node> fetchFollower(String name) {
    return group
        .fetchView(name)
        .thenApply(FeatureLevelController::parseVersion)
        .exceptionally(_ -> NodeVersion.getDefaultInstance())
        .thenApply(version -> new Node(name, "coordinator", version));
  }

  private static NodeVersion parseVersion(byte[] view) {
    try {
      return CoordinatorView.parseFrom(view).getVersion();
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }

  private FeatureLevelStatus createStatus(Stream<Node> followers) {
    var leader =
        new Node(context.getConfig().name(), "coordinator", FeatureLevels.getLocalVersion());
    Stream<Node> workers =
        Stream.concat(membership.getMembers().stream(), membership.listLiveNonMembers().stream())
            .map(worker -> new Node(worker.getName(), "worker", worker.getVersion()));
    Stream<Node> silentWorkers =
        membership.listSilentWorkerNames().stream()
            .map(name -> new Node(name, "worker", NodeVersion.getDefaultInstance()));
    return new FeatureLevelStatus(
        FeatureLevels.getLevelNumber(context.getMetadata()),
        Stream.of(Stream.of(leader), followers, workers, silentWorkers)
            .flatMap(nodes -> nodes)
            .sorted(Comparator.comparing(Node::role).thenComparing(Node::name))
            .toList());
  }
}
