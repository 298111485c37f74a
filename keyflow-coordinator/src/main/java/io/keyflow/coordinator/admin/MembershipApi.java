package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.reconfiguration.Reconfiguration;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.CoordinatorStatus;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.HttpRoute;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes that list, add and remove coordinators. docs/admin-api.md describes them. */
public record MembershipApi(Coordinator coordinator) {
  /** {@code change} is the phase of the member's addition or removal, or empty text. */
  record Member(
      String name,
      String nodeName,
      String address,
      String zone,
      CoordinatorStatus.State state,
      boolean voter,
      String diskId,
      String change) {}

  /** The body of {@code GET /v1/coordinators}. */
  record MemberList(long configurationId, List<Member> coordinators, String message) {}

  public List<HttpRoute> createRoutes(LeaderRoutes routes) {
    return List.of(
        routes.createGetRoute(
            "/v1/coordinators",
            _ ->
                coordinator
                    .getCoordinators()
                    .thenCombine(coordinator.getStatus(), MembershipApi::listMembers)),
        routes.createPostRoute(
            "/v1/coordinators/{address}/add",
            request -> startChange(request, coordinator::addCoordinator)),
        routes.createPostRoute(
            "/v1/coordinators/{address}/remove",
            request -> startChange(request, coordinator::removeCoordinator)));
  }

  private static CompletableFuture<?> startChange(
      ApiRequest request,
      Function<NodeAddress, CompletableFuture<CoordinatorConfiguration>> change) {
    return CompletableFuture.completedFuture(request.getPathParameter("address"))
        .thenApply(NodeAddress::parse)
        .thenCompose(change)
        .thenApply(started -> Map.of("name", started.getChange().getMemberName()));
  }

  private static MemberList listMembers(Reconfiguration.State state, ClusterStatus status) {
    CoordinatorConfiguration configuration = state.configuration();
    return new MemberList(
        configuration.getId(),
        configuration.getMembersList().stream()
            .map(member -> describeMember(configuration, member, status))
            .toList(),
        state.message());
  }

  private static Member describeMember(
      CoordinatorConfiguration configuration, CoordinatorMember member, ClusterStatus status) {
    CoordinatorStatus observed =
        status.coordinators().stream()
            .filter(candidate -> candidate.name().equals(member.getName()))
            .findFirst()
            .orElse(new CoordinatorStatus("", "", "", "", CoordinatorStatus.State.UNREACHABLE));
    return new Member(
        member.getName(),
        observed.nodeName(),
        member.getAddress(),
        observed.zone(),
        observed.state(),
        member.getVoter(),
        member.getDiskId() == 0 ? "" : "%016x".formatted(member.getDiskId()),
        member.getName().equals(configuration.getChange().getMemberName())
            ? CoordinatorConfigurations.getPhaseName(configuration.getChange())
            : "");
  }
}
