package io.keyflow.query;

import io.keyflow.protocol.security.NodeSecurity;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryMetrics;
import io.keyflow.query.http.HttpConnection;
import io.keyflow.query.http.HttpRouter;
import io.keyflow.query.limits.BufferBudget;
import io.keyflow.query.limits.OverloadDetector;
import io.keyflow.query.resp.RespService;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that one event loop's connections share, so that a query needs no other thread.
 *
 * <p>Thread ownership: created on that event loop and confined to it.
 */
final class EventLoopServices implements AutoCloseable {
  /** What all event loops of a server share. */
  record Shared(
      QueryConfig config,
      NodeSecurity security,
      QueryBackend backend,
      LocationService locations,
      HttpRouter router,
      QueryMetrics metrics) {}

  private static final Logger LOG = LoggerFactory.getLogger(EventLoopServices.class);

  private final Shared shared;
  private final QueryExecutor executor;
  private final RespService respService;
  private final BufferBudget bufferBudget;

  EventLoopServices(Shared shared, EventExecutor eventLoop) {
    QueryConfig config = shared.config();
    if (config.shortTimeSlice() && !TimeSlice.requestShortSlice()) {
      LOG.info("query.short-time-slice has no effect on this platform");
    }
    this.shared = shared;
    this.executor =
        new QueryExecutor(
            shared.backend(),
            shared.locations(),
            new OverloadDetector(eventLoop, config.maxQueueDelay()),
            shared.metrics());
    this.respService =
        new RespService(executor, shared.locations(), shared.security()::authenticate, eventLoop);
    this.bufferBudget =
        new BufferBudget(
            config.maxBufferedSize().bytes() / config.getEffectiveThreadCount(),
            shared.metrics()::countEvictedConnection);
  }

  void addRespConnection(Channel channel) {
    bufferBudget.addConnection(channel);
    respService.addConnection(channel, shared.config().requestTimeout());
  }

  void addHttpConnection(Channel channel) {
    bufferBudget.addConnection(channel);
    HttpConnection.attachTo(channel, shared.router(), executor, shared.config().requestTimeout());
  }

  void publishStatusChange() {
    respService.publishStatusChange();
  }

  @Override
  public void close() {
    executor.close();
  }
}
