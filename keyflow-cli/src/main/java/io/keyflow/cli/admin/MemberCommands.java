package io.keyflow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.protocol.NodeAddress;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Adds and removes coordinators, and waits across changes of the leader until that is complete.
 * Every method throws {@link CommandException} if the leader refuses, or after the timeout.
 *
 * @param progressListener gets each new condition that the change waits for
 */
public record MemberCommands(
    AdminClient client, Duration timeout, Consumer<String> progressListener) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Shorter waits are part of every change. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

  public MemberCommands(AdminClient client) {
    this(client, Duration.ofMinutes(10), _ -> {});
  }

  /** Returns the body of {@code GET /v1/coordinators}. */
  public JsonNode listCoordinators() {
    client.waitForLeader();
    return client.getJson("/v1/coordinators");
  }

  /** Returns the members once the coordinator at {@code address} is a voter. */
  public JsonNode addCoordinator(NodeAddress address) {
    JsonNode members = changeMember(address, "add", true);
    if (findMember(members, address).isEmpty()) {
      throw new CommandException("The addition of %s has been cancelled".formatted(address));
    }
    return members;
  }

  /** Returns the members once the coordinator at {@code address} is none of them. */
  public JsonNode removeCoordinator(NodeAddress address) {
    return changeMember(address, "remove", false);
  }

  private JsonNode changeMember(NodeAddress address, String action, boolean isAddition) {
    boolean wasComplete = isComplete(listCoordinators(), address, isAddition);
    try {
      client.postUntilComplete(
          "/v1/coordinators/%s/%s".formatted(URLEncoder.encode(address.toString(), UTF_8), action),
          timeout);
    } catch (CommandException e) {
      // A request whose reply was lost is repeated, and refused if it has succeeded meanwhile.
      if (wasComplete || !isComplete(listCoordinators(), address, isAddition)) {
        throw e;
      }
    }
    var wait = new ChangeWait(address);
    if (!Polling.waitUntil(timeout, POLL_INTERVAL, wait::hasEnded)) {
      throw new CommandException(
          "The change has not ended within %d s, and continues. %s"
              .formatted(timeout.toSeconds(), wait.message));
    }
    return wait.members.orElseThrow();
  }

  private static boolean isComplete(JsonNode members, NodeAddress address, boolean isAddition) {
    return findMember(members, address).isPresent() == isAddition && !isChanging(members, address);
  }

  private static boolean isChanging(JsonNode members, NodeAddress address) {
    return findMember(members, address)
        .filter(member -> !member.path("change").asString("").isEmpty())
        .isPresent();
  }

  private static Optional<JsonNode> findMember(JsonNode members, NodeAddress address) {
    return members
        .path("coordinators")
        .valueStream()
        .filter(member -> member.path("address").asString("").equals(address.toString()))
        .findFirst();
  }

  private final class ChangeWait {
    private final NodeAddress address;
    private Optional<JsonNode> members = Optional.empty();
    private String message = "";
    private String reportedMessage = "";
    private long lastReportNanos = System.nanoTime();

    ChangeWait(NodeAddress address) {
      this.address = address;
    }

    boolean hasEnded() {
      try {
        JsonNode latest = listCoordinators();
        members = Optional.of(latest);
        message = latest.path("message").asString("");
        if (!isChanging(latest, address)) {
          return true;
        }
      } catch (CommandException e) {
        message = String.valueOf(e.getMessage());
      }
      if (!message.equals(reportedMessage)
          && System.nanoTime() - lastReportNanos >= PROGRESS_INTERVAL.toNanos()) {
        reportedMessage = message;
        lastReportNanos = System.nanoTime();
        progressListener.accept(message);
      }
      return false;
    }
  }
}
