package io.keyflow.query;

import io.keyflow.protocol.security.NodeSecurity;
import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryMetrics;
import io.keyflow.query.execution.QueryServices;
import io.keyflow.query.execution.SlowViewPool;
import io.keyflow.query.http.HttpConnection;
import io.keyflow.query.http.HttpRouter;
import io.keyflow.query.limits.BufferBudget;
import io.keyflow.query.resp.RespService;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.util.function.Supplier;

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
      LocationService locations,
      HttpRouter router,
      QueryMetrics metrics,
      Supplier<QueryExecutor> executorFactory,
      SlowViewPool slowViewPool) {}

  private final Shared shared;
  private final QueryExecutor executor;
  private final QueryServices queryServices;
  private final RespService respService;
  private final BufferBudget bufferBudget;

  EventLoopServices(Shared shared, EventExecutor eventLoop) {
    QueryConfig config = shared.config();
    this.shared = shared;
    this.executor = shared.executorFactory().get();
    this.queryServices =
        new QueryServices(
            executor, new ConnectionScheduler(eventLoop, executor), shared.slowViewPool());
    this.respService =
        new RespService(
            queryServices, shared.locations(), shared.security()::authenticate, eventLoop);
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
    HttpConnection.attachTo(
        channel, shared.router(), queryServices, shared.config().requestTimeout());
  }

  void publishStatusChange() {
    respService.publishStatusChange();
  }

  @Override
  public void close() {
    executor.close();
  }
}
