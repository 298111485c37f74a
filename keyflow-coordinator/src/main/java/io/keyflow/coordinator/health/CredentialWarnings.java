package io.keyflow.coordinator.health;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.health.CredentialWarning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Combines the nodes' equal warnings, because certificates that are issued together expire so. */
final class CredentialWarnings {
  private static final int MAX_NAMED_NODE_COUNT = 5;

  private final Map<CredentialWarning, List<String>> nodeNamesByWarning = new LinkedHashMap<>();

  void addWarnings(String nodeName, List<CredentialWarning> warnings) {
    for (CredentialWarning warning : warnings) {
      nodeNamesByWarning.computeIfAbsent(warning, _ -> new ArrayList<>()).add(nodeName);
    }
  }

  void collectWaitReasons(List<WaitReason> reasons) {
    nodeNamesByWarning.forEach(
        (warning, nodeNames) ->
            reasons.add(
                new WaitReason(
                    warning.getKind() == CredentialWarning.Kind.KIND_EXPIRY
                        ? WaitReason.Code.CERTIFICATE_EXPIRING
                        : WaitReason.Code.CREDENTIALS_INVALID,
                    formatNames(nodeNames) + ": " + warning.getMessage())));
  }

  private static String formatNames(List<String> nodeNames) {
    String named =
        String.join(", ", nodeNames.stream().sorted().limit(MAX_NAMED_NODE_COUNT).toList());
    return nodeNames.size() <= MAX_NAMED_NODE_COUNT
        ? named
        : "%s and %d more".formatted(named, nodeNames.size() - MAX_NAMED_NODE_COUNT);
  }
}
