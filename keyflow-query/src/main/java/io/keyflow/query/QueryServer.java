package io.keyflow.query;

import io.keyflow.http.AccessPolicy;
import io.keyflow.http.HttpRoute;
import io.keyflow.http.HttpRouter;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryMetrics;
import io.keyflow.query.execution.ReadLimits;
import io.keyflow.query.execution.ReadPool;
import io.keyflow.query.execution.SlowViewDetector;
import io.keyflow.query.execution.ViewWatchdog;
import io.keyflow.query.http.DashboardOrigins;
import io.keyflow.query.http.StandardRoutes;
import io.keyflow.query.limits.ConnectionRefusal;
import io.keyflow.query.resp.RespService;
import io.keyflow.query.subscription.SubscriptionBudget;
import io.keyflow.query.witness.ClockResponder;
import io.keyflow.query.witness.ConfirmerFactory;
import io.keyflow.routing.BootId;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.process.SystemClock;
import io.keyflow.runtime.process.ThreadScheduling;
import io.keyflow.runtime.process.WatchdogTimer;
import io.keyflow.runtime.security.NodeSecurity;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.DatagramChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's RESP and HTTP listeners. They have their own threads, so query load cannot delay a lease
 * renewal. Thread-safe.
 */
public final class QueryServer implements AutoCloseable {
  /**
   * Input read from a connection per loop iteration: a long pipeline yields after about 100 keys.
   */
  private static final int READ_SIZE_BYTES = 4 * 1024;

  private static final Logger LOG = LoggerFactory.getLogger(QueryServer.class);
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

  // The kernel closes an idle connection one minute after its client's machine has disappeared.
  private static final int KEEPALIVE_IDLE_SECONDS = 30;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;
  private static final int KEEPALIVE_PROBE_COUNT = 3;

  /** The kernel would otherwise queue up to 4 MiB for each client that does not read. */
  private static final long MAX_UNSENT_BYTES = 128 << 10;

  private interface ListenerStarter {
    void startListeners(QueryServer server, ConnectionAcceptor acceptor) throws IOException;
  }

  private final ReadPool readPool;
  private final QueryMetrics metrics;
  private final ViewWatchdog watchdog;
  private final SocketApi.KeepAliveOptions keepAliveOptions;
  private final Optional<ChannelOption<Long>> maxUnsentBytesOption;
  private final Class<? extends ServerChannel> serverChannelType;
  private final Supplier<DatagramChannel> datagramChannelFactory;
  private final EventLoopGroup eventLoops;
  private final ChannelGroup channels =
      new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, /* stayClosed= */ true);
  private final ExecutorService handlerExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("http-handler", true));
  private final Map<EventExecutor, EventLoopServices> servicesByLoop = new ConcurrentHashMap<>();
  private volatile @Nullable SocketAddress respAddress;
  private volatile @Nullable ClockResponder clockResponder;

  private QueryServer(
      QueryConfig config, ReadPool readPool, ViewWatchdog watchdog, QueryMetrics metrics) {
    this.metrics = metrics;
    this.readPool = readPool;
    this.watchdog = watchdog;
    SocketApi.EventLoops created =
        config
            .socketApi()
            .createEventLoops(
                config.getEffectiveThreadCount(), new DefaultThreadFactory("loop-owner", true));
    eventLoops = created.group();
    serverChannelType = created.serverChannelType();
    datagramChannelFactory = created.datagramChannelFactory();
    keepAliveOptions = created.keepAliveOptions();
    maxUnsentBytesOption = created.maxUnsentBytesOption();
  }

  /**
   * Listens on the node's RESP and HTTP ports.
   *
   * @param registry receives the server's meters; a Prometheus registry is served at /metrics
   * @param routes the node's own routes, in addition to {@link StandardRoutes}
   * @throws IOException if a port cannot be bound
   */
  public static QueryServer start(
      QueryConfig config,
      NodeConfig node,
      NodeSecurity security,
      MeterRegistry registry,
      QueryBackend backend,
      List<HttpRoute> routes)
      throws IOException {
    WitnessedLease lease = backend.getWitnessedLease();
    return startServer(
        config,
        node,
        security,
        registry,
        backend,
        routes,
        lease == null ? null : new ConfirmerFactory(lease, node, node.listenHost(), registry),
        (server, acceptor) -> server.startListeners(node, acceptor));
  }

  /** Starts a server that listens only for RESP, on a free port of the loopback interface. */
  static QueryServer startOnLoopback(
      QueryConfig config,
      NodeConfig node,
      NodeSecurity security,
      MeterRegistry registry,
      QueryBackend backend,
      ConfirmerFactory confirmers)
      throws IOException {
    return startServer(
        config,
        node,
        security,
        registry,
        backend,
        List.of(),
        confirmers,
        (server, acceptor) ->
            server.startRespListener(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), acceptor));
  }

  /** Returns the address on which the server listens for RESP. */
  SocketAddress getRespAddress() {
    return Objects.requireNonNull(respAddress);
  }

  private static QueryServer startServer(
      QueryConfig config,
      NodeConfig node,
      NodeSecurity security,
      MeterRegistry registry,
      QueryBackend backend,
      List<HttpRoute> routes,
      @Nullable ConfirmerFactory confirmers,
      ListenerStarter listenerStarter)
      throws IOException {
    var metrics = new QueryMetrics(registry);
    var locations =
        new LocationService(backend, node.getClientAddress().getRespEndpoint(), metrics);
    List<HttpRoute> allRoutes =
        new ArrayList<>(
            StandardRoutes.createRoutes(locations, backend::passesReadinessProbe, registry));
    var dashboard = new DashboardOrigins(locations, security.isEnabled(), config.allowedHosts());
    routes.forEach(route -> allRoutes.add(route.allowReadsFrom(dashboard::containsOrigin)));
    List<String> allowedHosts = new ArrayList<>(config.allowedHosts());
    allowedHosts.addAll(List.of(node.advertisedHost(), node.clientHost()));
    var policy =
        new AccessPolicy(
            security.isEnabled(),
            security::authenticate,
            config.corsOrigins(),
            dashboard::containsOrigin,
            allowedHosts);

    var slowViewDetector = new SlowViewDetector(backend.getViewNames(), registry);
    IntFunction<QueryExecutor> executorFactory =
        maxReadBytes ->
            new QueryExecutor(
                backend,
                locations,
                slowViewDetector,
                config.maxQueueDelay(),
                metrics,
                maxReadBytes);
    var readPool =
        new ReadPool(
            config.createReadLimits(Runtime.getRuntime().maxMemory()),
            slowViewDetector,
            metrics,
            executorFactory);
    var watchdog =
        new ViewWatchdog(
            readPool, slowViewDetector, WatchdogTimer.create(), backend::setViewProblems);
    Supplier<QueryExecutor> loopExecutorFactory =
        () -> {
          configureQueryThread(config);
          return watchdog.watchReads(executorFactory.apply(ReadLimits.MAX_SMALL_READ_BYTES));
        };
    var server = new QueryServer(config, readPool, watchdog, metrics);
    try {
      var router =
          new HttpRouter(allRoutes, policy, server.handlerExecutor, StandardRoutes::isProbePath);
      server.createServices(
          new EventLoopServices.Shared(
              config,
              security,
              backend,
              locations,
              router,
              metrics,
              loopExecutorFactory,
              readPool,
              watchdog,
              new SubscriptionBudget(Runtime.getRuntime().maxMemory(), registry)),
          confirmers);
      watchdog.startThread();
      listenerStarter.startListeners(
          server, new ConnectionAcceptor(config, security, server.channels, registry));
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  /**
   * Calls {@code listener}, on a query thread, with the length of each period in which that thread
   * fell behind for lack of a core. See {@link StarvationDetector}.
   */
  public void setStarvationListener(Consumer<Duration> listener) {
    for (EventExecutor eventLoop : eventLoops) {
      var detector = StarvationDetector.create(listener);
      eventLoop.execute(
          () ->
              ((ReplaceableEventLoop) eventLoop)
                  .setIterationListener(() -> detector.checkThread(System.nanoTime())));
    }
  }

  /** Tells waiting clients that the backend's table or readiness has changed. Does not block. */
  public void notifyStatusChanged() {
    try {
      servicesByLoop.forEach(
          (eventLoop, services) -> eventLoop.execute(services::publishStatusChange));
    } catch (RejectedExecutionException _) {
      // The server is closed, so no client is waiting.
    }
  }

  /** Closes the listeners and all connections, which sends clients to other nodes. */
  public void closeConnections() {
    channels.close().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * Waits while clients with an older location table still send queries: until none arrives in one
   * {@code idleInterval}, or for {@code timeout}. Returns at once if there has never been a query.
   */
  public void waitUntilRedirectsEnd(Duration idleInterval, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long queryCount = 0;
    try {
      while (metrics.getQueryCount() != queryCount && deadlineNanos - System.nanoTime() > 0) {
        queryCount = metrics.getQueryCount();
        TimeUnit.NANOSECONDS.sleep(
            Math.min(idleInterval.toNanos(), deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Closes all connections and readers. Only a stalled read can outlast this method. */
  @Override
  public void close() {
    closeConnections();
    eventLoops
        .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly();
    handlerExecutor.shutdownNow();
    Optional.ofNullable(clockResponder).ifPresent(ClockResponder::close);
    servicesByLoop.values().forEach(EventLoopServices::close);
    watchdog.close();
    readPool.close();
  }

  private static void configureQueryThread(QueryConfig config) {
    if (config.shortTimeSlice() && !ThreadScheduling.requestShortSlice()) {
      LOG.info("query.short-time-slice has no effect on this platform");
    }
  }

  private void createServices(
      EventLoopServices.Shared shared, @Nullable ConfirmerFactory confirmers) {
    for (EventExecutor executor : eventLoops) {
      var eventLoop = (ReplaceableEventLoop) executor;
      servicesByLoop.put(
          eventLoop,
          eventLoop
              .submit(
                  () ->
                      new EventLoopServices(
                          shared,
                          eventLoop,
                          confirmers == null
                              ? null
                              : confirmers.createConfirmer(
                                  eventLoop, datagramChannelFactory.get())))
              .syncUninterruptibly()
              .getNow());
    }
  }

  private void startRespListener(InetSocketAddress address, ConnectionAcceptor acceptor)
      throws IOException {
    respAddress =
        bindListener(
            "RESP",
            address,
            acceptor.createInitializer(
                channel -> getServices(channel).addRespConnection(channel),
                (channel, message) ->
                    channel
                        .pipeline()
                        .addLast(new ConnectionRefusal(RespService.formatRefusal(message)))));
  }

  private void startListeners(NodeConfig node, ConnectionAcceptor acceptor) throws IOException {
    InetSocketAddress address = resolveEndpoint(node.getListenAddress().getRespEndpoint());
    startRespListener(address, acceptor);
    clockResponder = ClockResponder.start(address, new SystemClock(), BootId.LOCAL);
    var _ =
        bindListener(
            "HTTP",
            resolveEndpoint(node.getListenAddress().getHttpEndpoint()),
            acceptor.createInitializer(
                channel -> getServices(channel).addHttpConnection(channel),
                (channel, message) ->
                    getServices(channel).addHttpConnectionBeyondLimit(channel, message)));
  }

  private EventLoopServices getServices(Channel channel) {
    return Objects.requireNonNull(servicesByLoop.get(channel.eventLoop()));
  }

  private static InetSocketAddress resolveEndpoint(Endpoint endpoint) {
    return new InetSocketAddress(endpoint.host(), endpoint.port());
  }

  private SocketAddress bindListener(
      String protocolName, InetSocketAddress address, ChannelHandler initializer)
      throws IOException {
    var bootstrap = new ServerBootstrap();
    maxUnsentBytesOption.ifPresent(option -> bootstrap.childOption(option, MAX_UNSENT_BYTES));
    ChannelFuture binding =
        bootstrap
            .group(eventLoops)
            .channel(serverChannelType)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(keepAliveOptions.idleSeconds(), KEEPALIVE_IDLE_SECONDS)
            .childOption(keepAliveOptions.intervalSeconds(), KEEPALIVE_INTERVAL_SECONDS)
            .childOption(keepAliveOptions.probeCount(), KEEPALIVE_PROBE_COUNT)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(READ_SIZE_BYTES).maxMessagesPerRead(1))
            .childHandler(initializer)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "Cannot listen for %s on %s:%d: %s. Free the port, or change node.port or node.listen-host."
              .formatted(
                  protocolName,
                  address.getHostString(),
                  address.getPort(),
                  binding.cause().getMessage()),
          binding.cause());
    }
    channels.add(binding.channel());
    return binding.channel().localAddress();
  }
}
