package io.keyflow.client;

import io.keyflow.client.transport.Connector;
import io.keyflow.client.transport.NettyQueryTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * I/O threads and connections that several clients can share. Each client runs on one of the
 * threads, and each thread has at most one connection per node. Thread-safe.
 */
public final class ConnectionPool implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  private final EventLoopGroup eventLoops;
  private final List<NettyQueryTransport> transports;
  private final Set<KeyflowClient> clients = new HashSet<>();
  private int nextTransportIndex;
  private boolean closed;

  private ConnectionPool(int threadCount, ThreadFactory threadFactory, Connector connector) {
    EventLoopGroup group = Connector.createEventLoops(threadCount, threadFactory);
    this.eventLoops = group;
    this.transports =
        Stream.generate(() -> new NettyQueryTransport(group.next(), connector))
            .limit(threadCount)
            .toList();
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Closes the pool's clients and connections, and stops its threads. */
  @Override
  public void close() {
    List<KeyflowClient> openClients;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      openClients = List.copyOf(clients);
    }
    openClients.forEach(KeyflowClient::close);
    var termination = eventLoops.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (!isIoThread()) {
      termination.awaitUninterruptibly();
    }
  }

  synchronized KeyflowClient addClient(Function<NettyQueryTransport, KeyflowClient> factory) {
    if (closed) {
      throw new IllegalStateException("The connection pool is closed");
    }
    KeyflowClient client = factory.apply(transports.get(nextTransportIndex));
    nextTransportIndex = (nextTransportIndex + 1) % transports.size();
    clients.add(client);
    return client;
  }

  /** Runs {@code closeAction} once per client, before the pool's threads stop. */
  synchronized void removeClient(KeyflowClient client, Runnable closeAction) {
    if (clients.remove(client)) {
      closeAction.run();
    }
  }

  boolean isIoThread() {
    return transports.stream().anyMatch(transport -> transport.getEventLoop().inEventLoop());
  }

  /** Configures a {@link ConnectionPool}. */
  public static final class Builder {
    private int threadCount = 1;
    private ThreadFactory threadFactory = new DefaultThreadFactory("keyflow-client", true);
    private @Nullable String token;
    private @Nullable Path trustedCertificates;

    private Builder() {}

    /** Sets the number of I/O threads. The default is 1. */
    public Builder threadCount(int threadCount) {
      if (threadCount < 1) {
        throw new IllegalArgumentException(
            "threadCount is " + threadCount + "; expected at least 1");
      }
      this.threadCount = threadCount;
      return this;
    }

    /** Sets the factory of the I/O threads. The default creates daemon threads. */
    public Builder threadFactory(ThreadFactory threadFactory) {
      this.threadFactory = Objects.requireNonNull(threadFactory, "threadFactory must not be null");
      return this;
    }

    /**
     * Authenticates with a read or admin token. Enables TLS, so the token is never sent in clear.
     */
    public Builder token(String token) {
      this.token = token.strip();
      return this;
    }

    /** Enables TLS, and trusts the authorities in a PEM file instead of the JVM's default ones. */
    public Builder trustedCertificates(Path pemFile) {
      this.trustedCertificates = pemFile;
      return this;
    }

    public ConnectionPool build() {
      return new ConnectionPool(
          threadCount, threadFactory, new Connector(isSecure() ? createTlsContext() : null, token));
    }

    boolean isSecure() {
      return token != null || trustedCertificates != null;
    }

    private SslContext createTlsContext() {
      try {
        SslContextBuilder builder =
            SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
        if (trustedCertificates != null) {
          builder.trustManager(trustedCertificates.toFile());
        }
        return builder.build();
      } catch (SSLException | IllegalArgumentException e) {
        throw new KeyflowException(
            "Cannot set up TLS with trustedCertificates %s: %s"
                .formatted(trustedCertificates, e.getMessage()),
            e);
      }
    }
  }
}
