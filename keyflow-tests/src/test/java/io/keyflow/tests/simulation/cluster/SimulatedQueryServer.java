package io.keyflow.tests.simulation.cluster;

import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.QueryMetrics;
import io.keyflow.query.witness.LeaseConfirmer;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.NodeStatus;
import io.keyflow.runtime.Scheduler;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's query thread. It calls the production backend and omits only the RESP encoding. */
final class SimulatedQueryServer {
  private record Watch(NodeStatus knownStatus, Consumer<NodeStatus> listener) {}

  private static final Duration WATCH_INTERVAL = Duration.ofMillis(10);
  private static final Duration TABLE_INTERVAL = Duration.ofMillis(100);

  private final SimulatedProcess process;
  private final Scheduler thread;
  private final LocationService locations;
  private final Function<SimulatedQuery, Optional<ReadResult>> reader;
  private final long bootId;
  private final Scheduler responderThread;
  private final FaultPeriod clockRequestLoss;
  private final Optional<LeaseConfirmer> confirmer;
  private final Map<Object, SimulatedQueryConnection> connections = new HashMap<>();
  private final List<Watch> watches = new ArrayList<>();

  SimulatedQueryServer(
      SimulatedCluster cluster,
      SimulatedProcess process,
      long bootId,
      QueryBackend backend,
      Function<SimulatedQuery, Optional<ReadResult>> reader) {
    this.process = process;
    this.thread = process.createScheduler("query");
    this.locations =
        new LocationService(
            backend,
            new Endpoint(process.getHost(), SimulatedCluster.NODE_PORT),
            new QueryMetrics(process.getMeterRegistry()));
    this.reader = reader;
    this.bootId = bootId;
    responderThread = process.createScheduler("clock-responder");
    clockRequestLoss = new FaultPeriod(cluster.getEvents());
    confirmer =
        Optional.ofNullable(backend.getWitnessedLease())
            .map(
                lease ->
                    new LeaseConfirmer(
                        lease,
                        locations.getRespAddress(),
                        bootId,
                        new SimulatedWitnessTransport(cluster, process, thread),
                        thread,
                        process.getMeterRegistry()));
    confirmer.ifPresent(
        present ->
            thread.scheduleRepeatedly(
                TABLE_INTERVAL, () -> present.applyTable(locations.getCurrentInternalTable())));
  }

  SimulatedProcess getProcess() {
    return process;
  }

  Scheduler getThread() {
    return thread;
  }

  LocationService getLocations() {
    return locations;
  }

  long getBootId() {
    return bootId;
  }

  FaultPeriod getClockRequestLoss() {
    return clockRequestLoss;
  }

  void receiveClockRequest(Runnable replyAction) {
    if (process.isAlive() && !clockRequestLoss.isActive()) {
      responderThread.execute(replyAction);
    }
  }

  /** Passes the answer to {@code listener}, or nothing if the query is refused. */
  void readKey(SimulatedQuery query, Consumer<Optional<ReadResult>> listener) {
    if (confirmer.isEmpty()) {
      answerQuery(query, listener);
      return;
    }
    connections
        .computeIfAbsent(
            query.connectionId(), _ -> new SimulatedQueryConnection(confirmer.get(), thread))
        .addQuery(
            query.clientReadingNanos(),
            isConfirmed -> {
              if (isConfirmed) {
                answerQuery(query, listener);
              } else {
                listener.accept(Optional.empty());
              }
            });
  }

  private void answerQuery(SimulatedQuery query, Consumer<Optional<ReadResult>> listener) {
    Optional<ReadResult> answer;
    try {
      answer = reader.apply(query);
    } catch (ReadPendingException e) {
      var _ =
          Objects.requireNonNullElse(
                  e.getWait().findPendingChange(), CompletableFuture.completedFuture(null))
              .whenComplete(
                  (_, failure) ->
                      thread.execute(
                          () -> {
                            if (failure == null) {
                              answerQuery(query, listener);
                            } else {
                              listener.accept(Optional.empty());
                            }
                          }));
      return;
    }
    listener.accept(answer);
  }

  /** Calls {@code listener} once, when the status differs from {@code knownStatus}. */
  void watchStatus(NodeStatus knownStatus, Consumer<NodeStatus> listener) {
    if (watches.isEmpty()) {
      thread.schedule(WATCH_INTERVAL, this::notifyWatches);
    }
    watches.add(new Watch(knownStatus, listener));
  }

  private void notifyWatches() {
    NodeStatus status = locations.getStatus();
    List<Watch> current = List.copyOf(watches);
    watches.clear();
    for (Watch watch : current) {
      if (status.equals(watch.knownStatus())) {
        watchStatus(status, watch.listener());
      } else {
        watch.listener().accept(status);
      }
    }
  }
}
