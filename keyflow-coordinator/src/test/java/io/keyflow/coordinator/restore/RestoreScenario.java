package io.keyflow.coordinator.restore;

import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Base class of tests that run an operator's procedures on one or more clusters. */
abstract class RestoreScenario {
  static final ClusterMetadata EMPTY_LOG = ClusterMetadata.getDefaultInstance();
  static final RestoreRequest LATEST = new RestoreRequest(null, null, false, false, false, null);
  static final RestoreRequest EMPTY = new RestoreRequest(null, null, true, false, false, null);

  /** Keeps a new cluster from creating checkpoint 0. The test performs the restore. */
  static final Map<String, String> INITIAL_SAVEPOINT =
      Map.of("checkpoint.initial-savepoint", "savepoint");

  final RestoreFixture.Services services = new RestoreFixture.Services();
  RestoreFixture cluster = startCluster("first", EMPTY_LOG);

  final RestoreFixture startCluster(String host, ClusterMetadata log) {
    return new RestoreFixture(services, host, "store", log, Map.of());
  }

  void loseLog() {
    cluster.process.killProcess();
    cluster = startCluster("first", EMPTY_LOG);
  }

  RestoreRequest requestTakeover() {
    return new RestoreRequest(
        null, null, false, false, false, cluster.getMetadata().getClusterId());
  }

  static RestoreRequest requestSavepoint(String uri, boolean skipMissingInput) {
    return new RestoreRequest(uri, null, false, skipMissingInput, false, null);
  }

  /** Restores {@code uri}, or the latest checkpoint, on a topic that has only new records. */
  static RestoreRequest requestNewTopic(@Nullable String uri) {
    return new RestoreRequest(uri, null, false, true, false, null, null, "earliest", null);
  }

  /** Runs {@code action} during the next read of a manifest from {@code store}. */
  static void interceptManifestRead(SimulatedStore store, Runnable action) {
    store.setReadListener(
        name -> {
          if (name.endsWith(".manifest")) {
            store.setReadListener(_ -> {});
            action.run();
          }
        });
  }
}
