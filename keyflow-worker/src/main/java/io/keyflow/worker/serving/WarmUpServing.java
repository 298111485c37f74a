package io.keyflow.worker.serving;

import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.lease.OwnershipLease;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/**
 * Presents the state of a warm-up to the warm-up's own queries. Its lease and ownership are
 * separate from the worker's, so no client gets an answer from it.
 *
 * <p>Thread ownership: the control thread; any thread may call the getters.
 */
public final class WarmUpServing {
  private static final long ATTEMPT = 0;

  /** Reads of these key groups are refused, so that the compiled code includes a refusal. */
  private static final int REFUSED_KEY_GROUP_COUNT = KeyGroups.COUNT / 64;

  private final Dataflow dataflow;
  private final ServingState serving;
  private final QueryBackend backend;
  private volatile List<String> keySamples = List.of();

  /** The backend is ready for {@code duration}, or until {@link #stopServing}. */
  public WarmUpServing(Clock clock, Dataflow dataflow, LocationTable table, Duration duration) {
    this.dataflow = dataflow;
    var lease = new OwnershipLease(clock);
    lease.applyGrant(
        LeaseGrant.newBuilder()
            .setHeartbeatSequence(lease.startRequest())
            .setDurationNanos(duration.toNanos())
            .addVoterNames("")
            .build());
    var keyGroups = new BitSet();
    keyGroups.set(REFUSED_KEY_GROUP_COUNT, KeyGroups.COUNT);
    serving = new ServingState(clock, lease, duration);
    serving.setLocationTable(ATTEMPT, table);
    serving.recordLeaderContact();
    serving.startServing(ATTEMPT, keyGroups);
    backend = new WorkerQueryBackend(dataflow.getJob(), serving, null, () -> null);
  }

  public QueryBackend getBackend() {
    return backend;
  }

  /** Returns keys that the warm-up has processed. */
  public List<String> getKeySamples() {
    return keySamples;
  }

  public long getQueryCount() {
    return serving.getAnsweredQueryCount() + serving.getRefusedQueryCount();
  }

  public void refreshKeySamples() {
    List<String> keys = dataflow.drainKeySamples();
    if (!keys.isEmpty()) {
      keySamples = keys;
    }
  }

  public void stopServing() {
    serving.stopServing();
  }
}
