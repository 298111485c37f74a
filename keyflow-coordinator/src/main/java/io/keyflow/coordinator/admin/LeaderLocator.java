package io.keyflow.coordinator.admin;

import io.keyflow.coordinator.raft.RatisLog;
import io.keyflow.http.ApiRequest;
import io.keyflow.http.ApiResponse;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.routing.Endpoint;
import java.util.Optional;

/** Tells HTTP clients which coordinator leads, as far as the local Raft member knows. */
public record LeaderLocator(RatisLog log) {
  /** The body of {@code GET /v1/leader}. */
  record Leader(String leader, String httpAddress) {}

  Optional<Leader> findLeader() {
    return log.findLeader()
        .map(member -> new Leader(member.getName(), getHttpEndpoint(member).toString()));
  }

  /** Answers a request that this coordinator has refused because it does not lead. */
  ApiResponse redirectToLeader(ApiRequest request) {
    Optional<CoordinatorMember> leader =
        log.findLeader().filter(member -> !member.getName().equals(log.getGroup().getMemberName()));
    return leader.isPresent()
        ? request.redirectTo(getHttpEndpoint(leader.get()))
        : ApiResponse.ofError(503, log.describeMissingLeader());
  }

  private static Endpoint getHttpEndpoint(CoordinatorMember member) {
    return NodeAddress.parse(member.getAddress()).getHttpEndpoint();
  }
}
