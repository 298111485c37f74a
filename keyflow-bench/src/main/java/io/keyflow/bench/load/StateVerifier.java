package io.keyflow.bench.load;

import io.keyflow.bench.check.AnswerChecker;
import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.bench.workload.ParcelPopulation;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.client.Answer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Reads many parcels in pipelined batches and compares them with the oracle, while no scan is sent.
 */
final class StateVerifier {
  private static final int BATCH_SIZE = 1000;
  private static final int MAX_HISTORY_COUNT = 50_000;
  private static final long POLL_INTERVAL_MICROS = 20_000;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** An archive's check covers this many of the parcels that no recent scan has changed. */
  private static final int MAX_UNCHANGED_COUNT = 1_000_000;

  private static final int MAX_EXPIRED_COUNT = 10_000;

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

  /**
   * Returns all parcels. Of an archive, it returns the active ones, the imported ones that have had
   * a late scan, and evenly spaced others, but none of the oldest fifth, which may expire.
   */
  int[] selectFinalParcels(long nowMillis) {
    Workload workload = context.workload();
    if (workload.archive() == null) {
      return selectParcels(0, workload.parcelCount()).toArray();
    }
    ParcelPopulation population = context.population();
    int firstActiveIndex = population.getFirstActiveIndex(nowMillis);
    int importedEndIndex = workload.parcelCount() - workload.countActiveParcels();
    int stride = Math.ceilDiv(workload.parcelCount(), MAX_UNCHANGED_COUNT);
    return selectParcels(
            population.getOldestIndex(nowMillis) + workload.parcelCount() / 5,
            population.getEndIndex(nowMillis))
        .filter(
            index ->
                index >= firstActiveIndex
                    || oracle.getShard().toLocalIndex(index) % stride == 0
                    || (index < importedEndIndex
                        && oracle.getProducedCount(index) > oracle.getImportedCount(index)))
        .toArray();
  }

  /** Checks the view {@code location} of {@code parcels}, waiting for scans until the deadline. */
  void verifyLocations(int[] parcels, long deadlineMillis) {
    forEachBatch(parcels, (batch, clientIndex) -> waitForBatch(batch, clientIndex, deadlineMillis));
    context.checker().checkFinalState(parcels);
  }

  /** Checks that the parcels that were due to expire in this run have, and returns their number. */
  int verifyExpiries(long nowMillis, Duration timeout) {
    ParcelPopulation population = context.population();
    int[] parcels =
        selectEvenly(
            selectParcels(
                    population.getInitialOldestIndex(), population.getExpiredEndIndex(nowMillis))
                .filter(index -> !ParcelPopulation.allowsLateScans(index))
                .toArray(),
            MAX_EXPIRED_COUNT);
    long deadlineMillis = LoadClock.getMillis() + timeout.toMillis();
    forEachBatch(
        parcels,
        (batch, clientIndex) -> {
          Polling.waitUntil(
              Duration.ofMillis(deadlineMillis - LoadClock.getMillis()),
              () -> findPresentParcel(batch, clientIndex).isEmpty());
          findPresentParcel(batch, clientIndex)
              .ifPresent(
                  answer ->
                      context.violations().addViolation(Promise.P3, answer + " has not expired"));
        });
    return parcels.length;
  }

  /** Throws unless the cluster's state is a recent import of this workload. */
  void checkArchive() {
    Shard shard = oracle.getShard();
    int[] samples = {
      shard.toParcelIndex(getMaxExpiredLocalIndex()),
      shard.toParcelIndex(shard.countParcels(context.workload().parcelCount()) - 1)
    };
    for (int parcelIndex : samples) {
      LocationAnswer answer = readLocation(parcelIndex);
      if (oracle.findLocationError(parcelIndex, answer).isPresent()) {
        throw new CommandException(
            "The cluster's state is not the archive of these options, or a third of it has expired: %s. Restore a new savepoint of `keyflow bench import` with the same --seed, --parcels, --scan-rate and partitions."
                .formatted(answer));
      }
    }
  }

  /** Waits until the imported parcels have begun to expire. */
  void waitForFirstExpiry(Duration timeout) {
    int firstIndex = oracle.getShard().toParcelIndex(0);
    if (!Polling.waitUntil(timeout, () -> readLocation(firstIndex).value() == null)) {
      throw new CommandException(
          "The oldest parcel has not expired within %d minutes. Expected job.parameters.ttl-seconds=%d."
              .formatted(timeout.toMinutes(), context.workload().computeTimeToLiveSeconds()));
    }
  }

  /** Returns the index of the oldest imported parcel that has not expired. */
  int findOldestParcel() {
    Shard shard = oracle.getShard();
    int low = 0;
    int high = getMaxExpiredLocalIndex();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (readLocation(shard.toParcelIndex(middle)).value() == null) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return shard.toParcelIndex(low);
  }

  /** Checks the view {@code history} of some of {@code candidates}, and returns their number. */
  int verifyHistories(int[] candidates) {
    int[] parcels = selectEvenly(candidates, MAX_HISTORY_COUNT);
    forEachBatch(
        parcels,
        (batch, clientIndex) -> {
          List<Answer<String>> replies = readBatch("history", batch, clientIndex);
          for (int index = 0; index < batch.length; index++) {
            Answer<String> reply = replies.get(index);
            oracle
                .findHistoryError(batch[index], HistoryAnswer.parseScans(reply.getEnvelope()))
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
        selectParcels(0, context.workload().parcelCount()).toArray(),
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

  private int getMaxExpiredLocalIndex() {
    return oracle.getShard().toLocalIndex(context.workload().parcelCount() / 3);
  }

  private Optional<LocationAnswer> findPresentParcel(int[] batch, int clientIndex) {
    return readBatch("location", batch, clientIndex).stream()
        .map(reply -> LocationAnswer.parseJson(reply.getEnvelope()))
        .filter(answer -> answer.value() != null)
        .findFirst();
  }

  private LocationAnswer readLocation(int parcelIndex) {
    return LocationAnswer.parseJson(
        readBatch("location", new int[] {parcelIndex}, 0).getFirst().getEnvelope());
  }

  /** Returns this shard's parcels from {@code startIndex} to before {@code endIndex}. */
  private IntStream selectParcels(int startIndex, int endIndex) {
    Shard shard = oracle.getShard();
    return IntStream.range(shard.countParcels(startIndex), shard.countParcels(endIndex))
        .map(shard::toParcelIndex);
  }

  /** Returns this shard's part of at most {@code maxTotalCount} evenly spaced parcels. */
  private int[] selectEvenly(int[] parcels, int maxTotalCount) {
    int maxCount = Math.ceilDiv(maxTotalCount, oracle.getShard().count());
    int stride = Math.max(1, Math.ceilDiv(parcels.length, maxCount));
    return IntStream.range(0, Math.ceilDiv(parcels.length, stride))
        .map(index -> parcels[index * stride])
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
