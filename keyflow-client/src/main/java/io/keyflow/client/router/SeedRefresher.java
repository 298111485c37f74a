package io.keyflow.client.router;

import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Seeds} current while coordinators are added and removed, also in an idle client.
 * It asks a worker that has just replied, so it seldom opens a connection.
 */
final class SeedRefresher {
  static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Seeds seeds;
  private final RouterEnvironment environment;
  private @Nullable LocationTable table;
  private @Nullable Endpoint lastResponder;
  private Cancellable timer = Cancellable.NONE;
  private int selectionCount;
  private boolean stopped;

  SeedRefresher(Seeds seeds, RouterEnvironment environment) {
    this.seeds = seeds;
    this.environment = environment;
  }

  void onTableChanged(LocationTable newTable) {
    if (table == null && !stopped) {
      timer = environment.timers().schedule(INTERVAL_NANOS, this::requestCoordinators);
    }
    table = newTable;
  }

  void setLastResponder(Endpoint node) {
    lastResponder = node;
  }

  void stop() {
    stopped = true;
    timer.cancel();
  }

  private void requestCoordinators() {
    timer = environment.timers().schedule(INTERVAL_NANOS, this::requestCoordinators);
    Endpoint node = lastResponder != null ? lastResponder : selectNode();
    lastResponder = null;
    environment
        .transport()
        .fetchCoordinators(node, coordinators -> applyCoordinators(node, coordinators));
  }

  /** Alternates between workers and seeds, because all of either may be gone. */
  private Endpoint selectNode() {
    List<Endpoint> nodes =
        table != null && selectionCount++ % 2 == 0
            ? table.getWorkers().stream().map(WorkerLocation::respAddress).toList()
            : seeds.getAddresses();
    return nodes.get(environment.random().nextInt(nodes.size()));
  }

  private void applyCoordinators(Endpoint node, CoordinatorAddresses coordinators) {
    if (table != null && table.getClusterId().equals(coordinators.clusterId())) {
      seeds.applyCoordinators(coordinators);
      lastResponder = node;
    }
  }
}
