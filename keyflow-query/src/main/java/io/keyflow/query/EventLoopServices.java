package io.keyflow.query;

import io.keyflow.http.HttpRouter;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryMetrics;
import io.keyflow.query.execution.ReadPool;
import io.keyflow.query.execution.ViewWatchdog;
import io.keyflow.query.http.HttpConnection;
import io.keyflow.query.limits.BufferBudget;
import io.keyflow.query.resp.RespService;
import io.keyflow.query.subscription.SubscriptionBudget;
import io.keyflow.query.subscription.SubscriptionRegistry;
import io.keyflow.query.witness.LeaseConfirmer;
import io.keyflow.runtime.security.NodeSecurity;
import io.netty.channel.Channel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
      QueryMetrics metrics,
      Supplier<QueryExecutor> executorFactory,
      ReadPool readPool,
      ViewWatchdog watchdog,
      SubscriptionBudget subscriptionBudget) {}

  private final Shared shared;
  private final ConnectionScheduler scheduler;
  private final SubscriptionRegistry subscriptions;
  private final RespService respService;
  private final BufferBudget bufferBudget;
  private final @Nullable LeaseConfirmer confirmer;

  EventLoopServices(
      Shared shared, ReplaceableEventLoop eventLoop, @Nullable LeaseConfirmer confirmer) {
    QueryConfig config = shared.config();
    this.shared = shared;
    this.confirmer = confirmer;
    this.scheduler =
        new ConnectionScheduler(
            eventLoop::executeAfterIo, shared.executorFactory(), shared.readPool(), confirmer);
    shared.watchdog().addEventLoop(scheduler, eventLoop::startThread);
    this.subscriptions =
        new SubscriptionRegistry(
            shared.backend(),
            shared.locations(),
            scheduler,
            shared.subscriptionBudget(),
            eventLoop);
    this.respService =
        new RespService(
            scheduler,
            shared.locations(),
            subscriptions,
            shared.security()::authenticate,
            shared.backend()::listJobRecords,
            eventLoop);
    this.bufferBudget =
        new BufferBudget(
            config.getMaxBufferedBytes(Runtime.getRuntime().maxMemory())
                / config.getEffectiveThreadCount(),
            shared.metrics()::countEvictedConnection);
  }

  void addRespConnection(Channel channel) {
    bufferBudget.addConnection(channel);
    respService.addConnection(channel, shared.config().requestTimeout());
  }

  void addHttpConnection(Channel channel) {
    bufferBudget.addConnection(channel);
    HttpConnection.attachTo(
        channel, shared.router(), scheduler, subscriptions, shared.config().requestTimeout());
  }

  void addHttpConnectionBeyondLimit(Channel channel, String message) {
    bufferBudget.addConnection(channel);
    HttpConnection.attachBeyondLimit(channel, shared.router(), scheduler, subscriptions, message);
  }

  void publishStatusChange() {
    respService.closeConnectionsWithOutdatedRecords();
    if (confirmer != null) {
      confirmer.applyTable(shared.locations().getCurrentInternalTable());
    }
    scheduler.onStatusChanged();
    respService.publishStatusChange();
    subscriptions.checkOwnership();
  }

  @Override
  public void close() {
    scheduler.getExecutor().close();
  }
}
