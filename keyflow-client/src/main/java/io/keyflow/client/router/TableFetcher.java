package io.keyflow.client.router;

import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the client's location table. It fetches one only from a node that is known to have a newer
 * one, and from one node at a time, so each new epoch costs one lookup.
 */
final class TableFetcher {
  /** After this time another node may be asked. A late reply is still used. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Seeds seeds;
  private final RouterEnvironment environment;
  private final Consumer<LocationTable> tableListener;
  private final AtomicLong coordinatorLookupCount = new AtomicLong();
  private @Nullable LocationTable table;
  private @Nullable Fetch currentFetch;

  TableFetcher(Seeds seeds, RouterEnvironment environment, Consumer<LocationTable> tableListener) {
    this.seeds = seeds;
    this.environment = environment;
    this.tableListener = tableListener;
  }

  @Nullable LocationTable getTable() {
    return table;
  }

  long getCoordinatorLookupCount() {
    return coordinatorLookupCount.get();
  }

  /** Fetches the table of {@code node} if its cluster ID and epoch supersede the client's. */
  void fetchIfNewer(Endpoint node, String clusterId, long epoch) {
    if (currentFetch == null && isNewer(node, clusterId, epoch)) {
      var fetch = new Fetch(node);
      currentFetch = fetch;
      fetch.timer = environment.timers().schedule(FETCH_TIMEOUT_NANOS, fetch::finish);
      environment.transport().fetchTable(node, fetch);
    }
  }

  /**
   * Only a seed can introduce another cluster, because any cluster can reuse a worker's address.
   */
  private boolean isNewer(Endpoint node, String clusterId, long epoch) {
    return (table != null && table.getClusterId().equals(clusterId))
        ? epoch > table.getEpoch()
        : seeds.canIntroduceCluster(node);
  }

  private final class Fetch implements QueryTransport.TableListener {
    private final Endpoint node;
    private Cancellable timer = Cancellable.NONE;

    Fetch(Endpoint node) {
      this.node = node;
    }

    @Override
    public void onTable(LocationTable fetched) {
      finish();
      if (!fetched.hasWorkerAt(node) && (table == null || !table.hasWorkerAt(node))) {
        coordinatorLookupCount.incrementAndGet();
      }
      if (isNewer(node, fetched.getClusterId(), fetched.getEpoch())) {
        table = fetched;
        tableListener.accept(fetched);
      }
    }

    @Override
    public void onFailure(String cause, boolean retryable) {
      finish();
    }

    void finish() {
      timer.cancel();
      if (equals(currentFetch)) {
        currentFetch = null;
      }
    }
  }
}
