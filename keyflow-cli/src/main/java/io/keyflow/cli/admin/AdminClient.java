package io.keyflow.cli.admin;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.routing.Endpoint;
import io.keyflow.server.Json;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Calls the admin API of the leading coordinator. Thread-safe. Every method throws {@link
 * CommandException} if no leader answers or the leader refuses.
 */
public final class AdminClient implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REPEAT_INTERVAL = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_REDIRECT_COUNT = 5;

  private final List<Endpoint> configuredEndpoints;
  private final String scheme;
  private final Optional<String> token;
  private final HttpClient httpClient;
  private volatile List<Endpoint> endpoints;
  private volatile Endpoint leader;
  private volatile boolean hasReceivedResponse;

  public AdminClient(ClusterAccess access) {
    this.configuredEndpoints =
        access.coordinators().stream().map(NodeAddress::getHttpEndpoint).toList();
    this.endpoints = configuredEndpoints;
    this.leader = endpoints.getFirst();
    this.scheme = access.getHttpScheme();
    this.token = access.readToken();
    var builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(READ_TIMEOUT);
    access.caFile().map(AdminClient::createSslContext).ifPresent(builder::sslContext);
    this.httpClient = builder.build();
  }

  public JsonNode getStatus() {
    JsonNode status = getJson("/v1/status");
    List<Endpoint> members =
        parseHttpEndpoints(
            status.path("coordinators").valueStream().map(member -> member.path("address")));
    // A configured address stays, because it can be the only route to the cluster.
    endpoints = Stream.concat(configuredEndpoints.stream(), members.stream()).distinct().toList();
    return status;
  }

  public JsonNode getCheckpoints() {
    return getJson("/v1/checkpoints");
  }

  /**
   * Waits for the length of an election until a leader answers. The next call reports a failure.
   */
  public void waitForLeader() {
    Polling.waitUntil(READ_TIMEOUT, this::hasLeader);
  }

  private boolean hasLeader() {
    try {
      return getStatus().has("leader");
    } catch (CommandException _) {
      return false;
    }
  }

  /**
   * Asks each coordinator in turn, starting with the last known leader, and follows redirects. A
   * worker or a removed coordinator is asked for the present coordinators.
   */
  public JsonNode getJson(String path) {
    return getJson(path, READ_TIMEOUT);
  }

  /** Like {@link #getJson(String)}, for a request that can take up to {@code timeout}. */
  public JsonNode getJson(String path, Duration timeout) {
    var failures = new ArrayList<String>();
    var candidates = new LinkedHashSet<>(endpoints);
    candidates.addFirst(leader);
    Set<Endpoint> askedEndpoints = new HashSet<>();
    while (!candidates.isEmpty()) {
      Endpoint endpoint = candidates.removeFirst();
      askedEndpoints.add(endpoint);
      try {
        HttpResponse<String> response =
            exchangeRequest(createRequest(endpoint, path).timeout(timeout).build());
        // HttpClient would follow the redirect without the token.
        response
            .headers()
            .firstValue("Location")
            .map(location -> URI.create(location).getRawAuthority())
            .map(Endpoint::parse)
            .filter(target -> !askedEndpoints.contains(target) && !candidates.contains(target))
            .ifPresent(candidates::addLast);
        if (response.statusCode() == 404 || response.statusCode() == 503) {
          fetchCoordinators(endpoint).stream()
              .filter(member -> !askedEndpoints.contains(member))
              .forEach(candidates::add);
        }
        String body = getSuccessfulBody(response);
        leader = endpoint;
        return Json.MAPPER.readTree(body);
      } catch (CommandException e) {
        failures.add(String.valueOf(e.getMessage()));
      }
    }
    throw new CommandException(
        "No coordinator answered as the leader:\n  " + String.join("\n  ", failures));
  }

  /** Returns an empty list if {@code node} does not know them. */
  private List<Endpoint> fetchCoordinators(Endpoint node) {
    try {
      JsonNode reply = Json.MAPPER.readTree(getText(node, "/v1/coordinator-addresses"));
      return parseHttpEndpoints(reply.path("members").valueStream());
    } catch (CommandException _) {
      return List.of();
    }
  }

  private static List<Endpoint> parseHttpEndpoints(Stream<JsonNode> nodeAddresses) {
    return nodeAddresses
        .map(address -> address.asString(""))
        .filter(address -> !address.isEmpty())
        .map(address -> NodeAddress.parse(address).getHttpEndpoint())
        .toList();
  }

  /** Sends {@code body} to the leader as JSON. Only a request that was redirected is repeated. */
  public JsonNode postJson(String path, Object body) {
    return Json.MAPPER.readTree(getSuccessfulBody(postToLeader(path, body, WRITE_TIMEOUT)));
  }

  /**
   * Posts an idempotent request, and repeats it across leader changes until it completes or {@code
   * timeout} has passed.
   */
  public JsonNode postUntilComplete(String path, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long refusalDeadlineNanos = System.nanoTime();
    waitForLeader();
    var _ = getStatus();
    while (System.nanoTime() - deadlineNanos < 0) {
      HttpResponse<String> response;
      try {
        response = postToLeader(path, Map.of(), REPEAT_INTERVAL);
      } catch (CommandException e) {
        if (!Polling.waitUntil(REPEAT_INTERVAL, this::hasLeader)) {
          throw e;
        }
        response = null;
      }
      if (response == null || response.statusCode() == 503 || response.statusCode() == 307) {
        // A new leader refuses requests about the workers that have yet to register with it.
        refusalDeadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      } else if (response.statusCode() / 100 == 2
          || System.nanoTime() - refusalDeadlineNanos >= 0) {
        return Json.MAPPER.readTree(getSuccessfulBody(response));
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    throw new CommandException(
        "POST %s has not completed within %d s, and may still continue. `keyflow status` shows the cause."
            .formatted(path, timeout.toSeconds()));
  }

  /** A response of the leader, whatever its status code is. */
  public record Reply(int statusCode, JsonNode body) {}

  /**
   * Sends one request to the last known leader: a GET, or else a POST of {@code body}. Returns
   * empty if that node does not answer as the leader, after a wait for the next one.
   */
  public Optional<Reply> exchangeWithLeader(String path, @Nullable Object body) {
    HttpRequest.Builder request = createRequest(leader, path).timeout(READ_TIMEOUT);
    if (body != null) {
      request
          .timeout(REPEAT_INTERVAL)
          .header("Content-Type", "application/json")
          .POST(BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)));
    }
    try {
      HttpResponse<String> response = exchangeRequest(request.build());
      if (response.statusCode() != 307 && response.statusCode() != 503) {
        return Optional.of(new Reply(response.statusCode(), Json.MAPPER.readTree(response.body())));
      }
    } catch (CommandException _) {
      // The caller repeats the request, and has the timeout.
    }
    waitForLeader();
    return Optional.empty();
  }

  private HttpResponse<String> postToLeader(String path, Object body, Duration timeout) {
    for (int redirectCount = 0; ; redirectCount++) {
      waitForLeader();
      HttpResponse<String> response =
          exchangeRequest(
              createRequest(leader, path)
                  .timeout(timeout)
                  .header("Content-Type", "application/json")
                  .POST(BodyPublishers.ofString(Json.MAPPER.writeValueAsString(body)))
                  .build());
      if (response.statusCode() != 307 || redirectCount == MAX_REDIRECT_COUNT) {
        return response;
      }
    }
  }

  /** Reads {@code path}, such as {@code /metrics}, from the HTTP endpoint of any node. */
  public String getText(Endpoint endpoint, String path) {
    return sendRequest(createRequest(endpoint, path).timeout(READ_TIMEOUT).build());
  }

  private HttpRequest.Builder createRequest(Endpoint endpoint, String path) {
    var request = HttpRequest.newBuilder(URI.create(scheme + "://" + endpoint + path));
    token.ifPresent(value -> request.header("Authorization", "Bearer " + value));
    return request;
  }

  private String sendRequest(HttpRequest request) {
    return getSuccessfulBody(exchangeRequest(request));
  }

  private static String getSuccessfulBody(HttpResponse<String> response) {
    if (response.statusCode() / 100 != 2) {
      throw new CommandException(
          "%s: HTTP %d %s"
              .formatted(response.uri(), response.statusCode(), response.body())
              .strip());
    }
    return response.body();
  }

  private HttpResponse<String> exchangeRequest(HttpRequest request) {
    try {
      HttpResponse<String> response = httpClient.send(request, BodyHandlers.ofString());
      hasReceivedResponse = true;
      return response;
    } catch (ConnectException | HttpTimeoutException e) {
      throw new CommandException(request.uri() + ": " + e, e);
    } catch (IOException e) {
      String hint =
          scheme.equals("http") && !hasReceivedResponse
              ? ". A secured cluster needs --ca-file and --token-file."
              : "";
      throw new CommandException(request.uri() + ": " + e + hint, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException(request.uri() + ": interrupted", e);
    }
  }

  public static SSLContext createSslContext(Path caFile) {
    try {
      return ((JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(caFile.toFile())
                  .build())
          .context();
    } catch (SSLException | IllegalArgumentException e) {
      throw new CommandException(
          "Cannot load the CA certificate %s: %s".formatted(caFile, e.getMessage()), e);
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
