package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.QueryListener;
import io.keyflow.client.router.QueryRouter;
import io.keyflow.client.router.RouterEnvironment;
import io.keyflow.client.transport.NettyQueryTransport;
import io.keyflow.routing.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.ObjectReader;

/**
 * Reads a job's state directly from the workers that own it. Thread-safe; create one per cluster.
 *
 * <pre>{@code
 * try (KeyflowClient client = KeyflowClient.builder("127.0.0.1:7000").build()) {
 *   Optional<Location> location = client.getView("location", Location.class).get(id).getValue();
 * }
 * }</pre>
 *
 * <p>A client never returns an answer of a lower attempt than one that it has already returned.
 */
public final class KeyflowClient implements AutoCloseable {
  private final ConnectionPool pool;
  private final boolean ownsPool;
  private final Duration timeout;
  private final Executor routerThread;
  private final QueryRouter router;

  private KeyflowClient(Builder builder, ConnectionPool pool, NettyQueryTransport transport) {
    this.pool = pool;
    this.ownsPool = builder.sharedPool == null;
    this.timeout = builder.timeout;
    this.routerThread = transport.getEventLoop();
    this.router =
        new QueryRouter(
            builder.seeds, new RouterEnvironment(transport, transport, new SplittableRandom()));
  }

  /**
   * Starts configuring a client.
   *
   * @param seeds comma-separated {@code HOST:PORT} RESP addresses, usually of all coordinators
   */
  public static Builder builder(String seeds) {
    return new Builder(Arrays.stream(seeds.split(",", -1)).map(Endpoint::parse).toList());
  }

  /**
   * Returns the view {@code name}, decoded with the names and types of the job's codecs, so the
   * job's own record is read as an equal one. Unknown properties are ignored.
   */
  public <T> StateView<T> getView(String name, Class<T> valueType) {
    return new StateView<>(this, name, new JobValueDecoder<T>(valueType));
  }

  /** Like {@link #getView(String, Class)}, for a generic type such as {@code List<Scan>}. */
  public <T> StateView<T> getView(String name, TypeReference<T> valueType) {
    return new StateView<>(this, name, new JobValueDecoder<T>(valueType.getType()));
  }

  /**
   * Returns the view {@code name}, decoded by {@code valueReader}, which must produce a T. Only the
   * reader's own rules apply.
   */
  public <T> StateView<T> getView(String name, ObjectReader valueReader) {
    return new StateView<>(this, name, new JsonValueDecoder<T>(valueReader));
  }

  /** Returns the job's default view, decoded as by {@link #getView(String, Class)}. */
  public <T> StateView<T> getDefaultView(Class<T> valueType) {
    return getView("", valueType);
  }

  /** Returns the view {@code name} with values as JSON text. An empty name is the default view. */
  public StateView<String> getRawView(String name) {
    return new StateView<>(
        this,
        name,
        envelope ->
            new String(
                envelope.getBytes(), envelope.getValueOffset(), envelope.getValueLength(), UTF_8));
  }

  /** Returns how many location tables this client has fetched from a coordinator. */
  public long getCoordinatorLookupCount() {
    return router.getCoordinatorLookupCount();
  }

  /**
   * Fails the pending queries, ends the subscriptions, and closes the connections unless the pool
   * is shared.
   */
  @Override
  public void close() {
    pool.removeClient(this, () -> routerThread.execute(router::close));
    if (ownsPool) {
      pool.close();
    }
  }

  Duration getTimeout() {
    return timeout;
  }

  void submitQuery(
      byte[] viewName, List<byte[]> keys, Duration queryTimeout, QueryListener listener) {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(checkTimeout(queryTimeout));
    try {
      routerThread.execute(() -> router.submitQuery(viewName, keys, timeoutNanos, listener));
    } catch (RejectedExecutionException e) {
      listener.onRejection("the client is closed");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Cancelling fails only after the thread has ended.
  Cancellable subscribe(byte[] viewName, byte[] key, QueryListener listener) {
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    try {
      CompletableFuture<Cancellable> started =
          CompletableFuture.supplyAsync(
              () -> router.subscribe(viewName, key, timeoutNanos, listener), routerThread);
      return () -> started.thenAcceptAsync(Cancellable::cancel, routerThread);
    } catch (RejectedExecutionException e) {
      listener.onRejection("the client is closed");
      return Cancellable.NONE;
    }
  }

  void checkBlockingAllowed() {
    if (pool.isIoThread()) {
      throw new IllegalStateException(
          "A synchronous query on the client's I/O thread would deadlock. Use getAsync or getAllAsync.");
    }
  }

  private static Duration checkTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException(
          "timeout is " + timeout + "; expected a positive duration");
    }
    return timeout;
  }

  /** Configures a {@link KeyflowClient}. */
  public static final class Builder {
    private final List<Endpoint> seeds;
    private final ConnectionPool.Builder ownPool = ConnectionPool.builder();
    private Duration timeout = Duration.ofSeconds(10);
    private @Nullable ConnectionPool sharedPool;

    private Builder(List<Endpoint> seeds) {
      this.seeds = seeds;
    }

    /** Sets the time limit of a query, retries included. The default of 10 s covers a recovery. */
    public Builder timeout(Duration timeout) {
      this.timeout = checkTimeout(timeout);
      return this;
    }

    /** See {@link ConnectionPool.Builder#token}. */
    public Builder token(String token) {
      ownPool.token(token);
      return this;
    }

    /** See {@link ConnectionPool.Builder#trustedCertificates}. */
    public Builder trustedCertificates(Path pemFile) {
      ownPool.trustedCertificates(pemFile);
      return this;
    }

    /** Uses the threads, connections and credentials of {@code pool}, which the caller closes. */
    public Builder connectionPool(ConnectionPool pool) {
      this.sharedPool = pool;
      return this;
    }

    /** Creates the client. It connects on its first query. */
    public KeyflowClient build() {
      if (sharedPool != null && ownPool.isSecure()) {
        throw new IllegalStateException(
            "With connectionPool, set token and trustedCertificates on the pool's builder instead");
      }
      ConnectionPool pool = sharedPool != null ? sharedPool : ownPool.build();
      return pool.addClient(transport -> new KeyflowClient(this, pool, transport));
    }
  }
}
