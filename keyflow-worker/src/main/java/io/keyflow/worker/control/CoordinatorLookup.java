package io.keyflow.worker.control;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.protocol.control.CoordinatorAnnouncement;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the coordinators from the store's owner record while no leader answers, because every one
 * that the worker knows may have been replaced.
 *
 * <p>Thread ownership: the control thread.
 */
final class CoordinatorLookup {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLookup.class);

  /** The first delay outlasts an election, so a failover causes no request. */
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(10));

  private final NodeEnvironment environment;
  private final Executor controlThread;
  private final OwnerRecords records;
  private final Consumer<CoordinatorAnnouncement> listener;
  private int lookupCount;
  private long lastLookupSilenceNanos;
  private boolean isRunning;

  CoordinatorLookup(
      NodeEnvironment environment,
      Executor controlThread,
      CheckpointStore store,
      Consumer<CoordinatorAnnouncement> listener) {
    this.environment = environment;
    this.controlThread = controlThread;
    this.records = new OwnerRecords(store);
    this.listener = listener;
  }

  void recordLeaderContact() {
    lookupCount = 0;
    lastLookupSilenceNanos = 0;
  }

  /** {@code silenceNanos} is the time since a leader's last message. */
  void startIfDue(long silenceNanos) {
    if (isRunning
        || silenceNanos - lastLookupSilenceNanos < BACKOFF.getDelay(lookupCount + 1).toNanos()) {
      return;
    }
    isRunning = true;
    lookupCount++;
    lastLookupSilenceNanos = silenceNanos;
    environment.callBlocking(
        this::readCoordinators,
        controlThread,
        announcements -> {
          isRunning = false;
          announcements.forEach(listener);
        },
        failure -> {
          isRunning = false;
          LOG.info("Cannot look for the coordinators in checkpoint.uri: {}", failure.toString());
        });
  }

  private List<CoordinatorAnnouncement> readCoordinators() throws IOException {
    List<CoordinatorAnnouncement> announcements = new ArrayList<>();
    for (var cluster : records.listRecords().entrySet()) {
      for (String name : cluster.getValue()) {
        records
            .readRecord(name)
            .ifPresent(
                owner ->
                    announcements.add(
                        CoordinatorAnnouncement.newBuilder()
                            .setClusterId(cluster.getKey())
                            .setConfiguration(owner.getCoordinators())
                            .build()));
      }
    }
    return announcements;
  }
}
