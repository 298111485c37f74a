package io.keyflow.routing;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The RESP addresses of a cluster's coordinators, as any node tells them to a client.
 *
 * @param version of two lists of one cluster, the one with the higher version is newer
 * @param formerMembers the addresses of removed coordinators, which another cluster may reuse
 */
public record CoordinatorAddresses(
    String clusterId, long version, List<Endpoint> members, List<Endpoint> formerMembers) {
  public CoordinatorAddresses {
    members = List.copyOf(members);
    formerMembers = List.copyOf(formerMembers);
  }

  /** Parses the result of {@link #toString}. */
  public static CoordinatorAddresses parse(String text) {
    String[] fields = text.split(" ", 4);
    if (fields.length != 4) {
      throw new IllegalArgumentException(
          "Invalid coordinator addresses \"%s\": expected VERSION MEMBERS FORMER_MEMBERS CLUSTER_ID"
              .formatted(text));
    }
    return new CoordinatorAddresses(
        fields[3], Long.parseLong(fields[0]), parseList(fields[1]), parseList(fields[2]));
  }

  @Override
  public String toString() {
    return String.join(
        " ", Long.toString(version), formatList(members), formatList(formerMembers), clusterId);
  }

  private static List<Endpoint> parseList(String text) {
    return text.isEmpty()
        ? List.of()
        : Arrays.stream(text.split(",", -1)).map(Endpoint::parse).toList();
  }

  private static String formatList(List<Endpoint> addresses) {
    return addresses.stream().map(Endpoint::toString).collect(Collectors.joining(","));
  }
}
