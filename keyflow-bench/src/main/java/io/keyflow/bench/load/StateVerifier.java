package io.keyflow.bench.load;

import io.keyflow.bench.Json;
import io.keyflow.bench.check.AnswerChecker;
import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.bench.workload.Scan;
import io.keyflow.cli.CommandException;
import io.keyflow.client.Answer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads many parcels in pipelined batches and compares them with the oracle, while no scan is sent.
 */
final class StateVerifier {
  private static final int BATCH_SIZE = 1000;
  private static final int MAX_HISTORY_COUNT = 50_000;
  private static final long POLL_INTERVAL_MICROS = 20_000;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  private record HistoryAnswer(@Nullable List<Scan> value) {}

  private final LoadContext context;
  private final Oracle oracle;
  private final QueryClients clients;

  StateVerifier(LoadContext context, QueryClients clients) {
    this.context = context;
    this.oracle = context.oracle();
    this.clients = clients;
  }

  /** Returns whether all scans of {@code parcels} became visible before the deadline. */
  boolean waitUntilApplied(int[] parcels, long deadlineMillis) {
    return IntStream.range(0, Math.ceilDiv(parcels.length, BATCH_SIZE))
        .allMatch(batchIndex -> waitForBatch(getBatch(parcels, batchIndex), 0, deadlineMillis));
  }

  /** Checks the view {@code location} of every parcel, waiting for scans until the deadline. */
  void verifyLocations(long deadlineMillis) {
    forEachBatch(
        selectParcels(1), (batch, clientIndex) -> waitForBatch(batch, clientIndex, deadlineMillis));
    context.checker().checkFinalState();
  }

  /** Checks the view {@code history} of evenly spaced parcels, and returns their number. */
  int verifyHistories() {
    int[] parcels =
        selectParcels(Math.ceilDiv(context.workload().parcelCount(), MAX_HISTORY_COUNT));
    forEachBatch(
        parcels,
        (batch, clientIndex) -> {
          List<Answer<String>> replies = readBatch("history", batch, clientIndex);
          for (int index = 0; index < batch.length; index++) {
            Answer<String> reply = replies.get(index);
            List<Scan> history =
                Objects.requireNonNullElse(
                    Json.MAPPER.readValue(reply.getEnvelope(), HistoryAnswer.class).value(),
                    List.of());
            oracle
                .findHistoryError(batch[index], history)
                .ifPresent(
                    error ->
                        context
                            .violations()
                            .addViolation(
                                Promise.P3,
                                "The history of %s is incorrect: %s"
                                    .formatted(reply.getKey(), error)));
          }
        });
    return parcels.length;
  }

  /**
   * Initializes the oracle with the counts that an earlier run left. Each checksum must be the one
   * that this run's seed gives for its count.
   */
  void adoptCounts() {
    forEachBatch(
        selectParcels(1),
        (batch, clientIndex) -> {
          List<Answer<String>> replies = readBatch("location", batch, clientIndex);
          for (int index = 0; index < batch.length; index++) {
            LocationAnswer answer = LocationAnswer.parseJson(replies.get(index).getEnvelope());
            oracle.setInitialCount(batch[index], answer.getScanCount());
            context.history().writeProducedCount(batch[index], answer.getScanCount());
            oracle
                .findLocationError(batch[index], answer)
                .ifPresent(
                    error -> {
                      throw new CommandException(
                          "Cannot reuse the cluster's state: %s: %s. Pass the --seed, --scans and --hot-partition-share of the earlier runs, which must have ended normally."
                              .formatted(answer, error));
                    });
          }
        });
  }

  private boolean waitForBatch(int[] batch, int clientIndex, long deadlineMillis) {
    int[] pending = findParcelsBehind(batch, clientIndex);
    while (pending.length > 0 && LoadClock.getMillis() < deadlineMillis) {
      // Polls a single parcel, so that waiting adds no measurable load.
      if (findParcelsBehind(new int[] {pending[0]}, clientIndex).length == 0) {
        pending = findParcelsBehind(pending, clientIndex);
      } else {
        LoadClock.parkMicros(POLL_INTERVAL_MICROS);
      }
    }
    return pending.length == 0;
  }

  private int[] findParcelsBehind(int[] batch, int clientIndex) {
    long sentMillis = LoadClock.getMillis();
    List<AnswerChecker.Request> requests =
        Arrays.stream(batch)
            .mapToObj(parcelIndex -> context.checker().beginRequest(parcelIndex, sentMillis))
            .toList();
    List<Answer<String>> replies = readBatch("location", batch, clientIndex);
    long receivedMillis = LoadClock.getMillis();
    IntStream.Builder parcelsBehind = IntStream.builder();
    for (int index = 0; index < batch.length; index++) {
      LocationAnswer answer =
          context
              .checker()
              .checkReply(
                  requests.get(index), replies.get(index).getEnvelope(), null, receivedMillis);
      if (answer != null && oracle.isBehind(batch[index], answer)) {
        parcelsBehind.add(batch[index]);
      }
    }
    return parcelsBehind.build().toArray();
  }

  private List<Answer<String>> readBatch(String view, int[] batch, int clientIndex) {
    return clients
        .getView(clientIndex, view)
        .getAll(
            Arrays.stream(batch).mapToObj(oracle.getModel()::getParcelId).toList(), READ_TIMEOUT);
  }

  private int[] selectParcels(int stride) {
    return IntStream.range(0, Math.ceilDiv(oracle.getLocalParcelCount(), stride))
        .map(index -> oracle.getShard().toParcelIndex(index * stride))
        .toArray();
  }

  private static void forEachBatch(int[] parcels, ObjIntConsumer<int[]> action) {
    Parallel.runParts(
        "verifier",
        partIndex -> {
          for (int batchIndex = partIndex;
              batchIndex < Math.ceilDiv(parcels.length, BATCH_SIZE);
              batchIndex += Parallel.THREAD_COUNT) {
            action.accept(getBatch(parcels, batchIndex), partIndex);
          }
        });
  }

  private static int[] getBatch(int[] parcels, int batchIndex) {
    return Arrays.copyOfRange(
        parcels, batchIndex * BATCH_SIZE, Math.min(parcels.length, (batchIndex + 1) * BATCH_SIZE));
  }
}
