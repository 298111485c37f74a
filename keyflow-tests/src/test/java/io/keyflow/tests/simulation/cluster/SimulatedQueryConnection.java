package io.keyflow.tests.simulation.cluster;

import io.keyflow.query.witness.InputConfirmation;
import io.keyflow.query.witness.InputConfirmation.Decision;
import io.keyflow.query.witness.LeaseConfirmer;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;

/** A worker's end of a client's connection. Its queries wait in order for their witnesses (L11). */
final class SimulatedQueryConnection {
  private static final long CLIENT_BOOT_ID = Long.MAX_VALUE;

  private record Query(OptionalLong clientReadingNanos, LeaseConfirmer.Listener listener) {}

  private final Queue<Query> queries = new ArrayDeque<>();
  private final InputConfirmation confirmation;
  private boolean isClientRegistered;

  SimulatedQueryConnection(LeaseConfirmer confirmer, Executor thread) {
    confirmation =
        new InputConfirmation(
            confirmer,
            () -> thread.execute(confirmer::flushRequest),
            () -> thread.execute(this::runQueries));
  }

  void addQuery(OptionalLong clientReadingNanos, LeaseConfirmer.Listener listener) {
    if (clientReadingNanos.isPresent() && !isClientRegistered) {
      isClientRegistered =
          confirmation.registerClient(CLIENT_BOOT_ID, true, clientReadingNanos.getAsLong());
    }
    queries.add(new Query(clientReadingNanos, listener));
    confirmation.addInput(1);
    runQueries();
  }

  private void runQueries() {
    while (!queries.isEmpty()) {
      Decision decision =
          queries.element().clientReadingNanos.stream().anyMatch(confirmation::applyClientReading)
              ? Decision.READ
              : confirmation.checkQuery(queries.size());
      if (decision == Decision.WAIT) {
        return;
      }
      queries.remove().listener.onResult(decision == Decision.READ);
    }
  }
}
