package io.keyflow.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to a registry. A caller waits for a reply only briefly, because it holds up other
 * records meanwhile. The request continues, and a later call takes its result.
 *
 * <p>Thread ownership: thread-safe.
 *
 * <p>Invariant: equal requests are sent at most once at a time, and at most once a second.
 */
final class RegistryClient {
  static final int NOT_FOUND = 404;

  /** Apicurio's own API, relative to the URL of its Confluent API. Versions 2 and 3 serve it. */
  static final String APICURIO_API_PATH = "/../../registry/v2";

  private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_REPLY_BYTES = 16 << 20;
  private static final int MAX_REQUEST_COUNT = 256;

  /** A reply with the status 200 or {@link #NOT_FOUND}. */
  record Reply(int status, String body) {
    <T> T parseBody(Class<T> type) {
      byte[] json = body.getBytes(UTF_8);
      try {
        return new JsonReader().readDocument(Codecs.of(type), json, 0, json.length);
      } catch (DecodeException e) {
        // A DecodeException would reject the record, which is not at fault.
        throw new IllegalStateException(
            "The schema registry sent an invalid reply: " + e.getMessage(), e);
      }
    }
  }

  /** {@code body} is null for a GET. */
  private record Request(String path, @Nullable String body) {}

  private record Exchange(CompletableFuture<Reply> reply, long startNanos) {}

  private final List<String> urls;
  private final UnaryOperator<HttpRequest.Builder> authenticator;
  private final Supplier<HttpClient> clientFactory;
  private final Map<Request, Exchange> exchanges = new HashMap<>();
  private final AtomicInteger urlIndex = new AtomicInteger();
  private volatile boolean isResponsive = true;
  private @Nullable HttpClient client;

  RegistryClient(
      List<String> urls,
      UnaryOperator<HttpRequest.Builder> authenticator,
      Supplier<HttpClient> clientFactory) {
    this.urls = urls;
    this.authenticator = authenticator;
    this.clientFactory = clientFactory;
  }

  RegistryClient withAuthenticator(UnaryOperator<HttpRequest.Builder> newAuthenticator) {
    return new RegistryClient(urls, newAuthenticator, clientFactory);
  }

  RegistryClient withClientFactory(Supplier<HttpClient> newFactory) {
    return new RegistryClient(urls, authenticator, newFactory);
  }

  boolean isApicurio() {
    return urls.stream().allMatch(url -> url.matches(".*/apis/ccompat/v[0-9]+"));
  }

  /**
   * Sends a GET, or a POST if {@code body} is not null.
   *
   * @throws UncheckedIOException if there is no usable reply yet. Its cause is a {@link
   *     ConnectException}, by which a worker tells an outage from a bad record
   */
  Reply sendRequest(String path, @Nullable String body) {
    Exchange exchange = findExchange(new Request(path, body));
    long waitNanos = isResponsive ? exchange.startNanos() + WAIT_NANOS - System.nanoTime() : 0;
    try {
      return exchange.reply().get(waitNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      isResponsive = false;
      throw createOutageError(
          path,
          "no reply after %d ms"
              .formatted(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - exchange.startNanos())));
    } catch (ExecutionException e) {
      throw createOutageError(path, String.valueOf(e.getCause()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createOutageError(path, "the call was interrupted");
    }
  }

  /** Returns the latest exchange of {@code request}. A failed one is returned at least once. */
  private synchronized Exchange findExchange(Request request) {
    Exchange exchange = exchanges.get(request);
    if (exchange == null) {
      if (exchanges.size() == MAX_REQUEST_COUNT
          && !exchanges.values().removeIf(RegistryClient::isExpired)) {
        throw createOutageError(
            request.path(), MAX_REQUEST_COUNT + " other requests are in progress");
      }
      exchange =
          new Exchange(startRequest(request, urlIndex.get(), urls.size()), System.nanoTime());
      exchanges.put(request, exchange);
    } else if (isExpired(exchange)
        && (exchange.reply().isCompletedExceptionally()
            || exchange.reply().resultNow().status() == NOT_FOUND)) {
      exchanges.remove(request);
    } else if (exchange.reply().isDone()
        && System.nanoTime() - exchange.startNanos() > REFRESH_NANOS) {
      refreshReply(request, exchange);
    }
    return exchange;
  }

  /**
   * Callers cache a usable reply, so one that asks again may have found it unusable. The old reply
   * stays meanwhile, because a caller can need several before it succeeds.
   */
  private synchronized void refreshReply(Request request, Exchange old) {
    exchanges.put(request, new Exchange(old.reply(), System.nanoTime()));
    CompletableFuture<Reply> reply = startRequest(request, urlIndex.get(), urls.size());
    var _ =
        reply.thenRun(
            () -> {
              synchronized (this) {
                exchanges.replace(request, new Exchange(reply, System.nanoTime()));
              }
            });
  }

  private static boolean isExpired(Exchange exchange) {
    return exchange.reply().isDone() && System.nanoTime() - exchange.startNanos() > WAIT_NANOS;
  }

  /** Tries {@code attemptCount} URLs in turn, from the one at {@code index}. */
  private synchronized CompletableFuture<Reply> startRequest(
      Request request, int index, int attemptCount) {
    if (client == null) {
      client = clientFactory.get();
    }
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(urls.get(index) + request.path()).normalize())
            .timeout(REQUEST_TIMEOUT);
    if (request.body() != null) {
      builder
          .header("Content-Type", "application/vnd.schemaregistry.v1+json")
          .POST(HttpRequest.BodyPublishers.ofString(request.body()));
    }
    try {
      builder = authenticator.apply(builder);
    } catch (IllegalArgumentException _) {
      // Its message can contain the credentials.
      throw createOutageError(
          request.path(), "the credentials are unavailable or no valid header value");
    }
    int nextIndex = (index + 1) % urls.size();
    return client
        .sendAsync(
            builder.build(),
            HttpResponse.BodyHandlers.limiting(
                HttpResponse.BodyHandlers.ofString(), MAX_REPLY_BYTES))
        .orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .whenComplete((_, _) -> isResponsive = true)
        .thenCompose(response -> convertResponse(request, response))
        // This replica may be behind. For a lookup before a registration, 404 is the usual reply.
        .thenCompose(
            reply ->
                reply.status() == NOT_FOUND && request.body() == null && attemptCount > 1
                    ? startRequest(request, nextIndex, attemptCount - 1).exceptionally(_ -> reply)
                    : CompletableFuture.completedFuture(reply))
        .exceptionallyCompose(
            failure -> {
              urlIndex.compareAndSet(index, nextIndex);
              return attemptCount > 1
                  ? startRequest(request, nextIndex, attemptCount - 1)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private static CompletableFuture<Reply> convertResponse(
      Request request, HttpResponse<String> response) {
    // Apicurio's own API returns a schema's text, in whatever language.
    if (response.statusCode() == 200
        && !request.path().startsWith(APICURIO_API_PATH)
        && !response.body().stripLeading().startsWith("{")) {
      return CompletableFuture.failedFuture(
          new IOException(
              "invalid reply, expected a JSON object: %.300s".formatted(response.body())));
    }
    return response.statusCode() == 200 || response.statusCode() == NOT_FOUND
        ? CompletableFuture.completedFuture(new Reply(response.statusCode(), response.body()))
        : CompletableFuture.failedFuture(
            new IOException("HTTP %d: %.300s".formatted(response.statusCode(), response.body())));
  }

  private UncheckedIOException createOutageError(String path, String cause) {
    return new UncheckedIOException(
        new ConnectException(
            "The request for %s to the schema registry %s has not succeeded: %s"
                .formatted(path, this, cause)));
  }

  @Override
  public String toString() {
    return String.join(",", urls);
  }
}
