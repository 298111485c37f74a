package io.keyflow.tests.simulation.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.operators.view.KeyHeldException;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.routing.InputPosition;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.check.AnswerChecker;
import io.keyflow.tests.simulation.check.CheckpointContent;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.Totals;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks every worker for reads after a position and for saved reads, follows their waits as a query
 * server does, and checks each answer at the instant at which it is given (Q5, Q6).
 */
public final class ConditionalReader {
  /** The kinds of answers. */
  public enum Case {
    POSITION_AT_ONCE,
    POSITION_AFTER_WAIT,
    POSITION_IN_SECOND_STAGE,
    POSITION_IN_HANDOFF,
    POSITION_AFTER_RECOVERY,
    SAVED_AT_ONCE,
    SAVED_AFTER_WAIT,
    SAVED_IN_HANDOFF,
    SAVED_AFTER_RECOVERY
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Stands for the changes of a node's status, after which a waiting read runs again. */
  private static final Duration REPEAT_INTERVAL = Duration.ofMillis(200);

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final Map<Case, Long> caseCounts = new EnumMap<>(Case.class);

  public ConditionalReader(SimulatedCluster cluster) {
    this.cluster = cluster;
    events = cluster.getEvents();
  }

  public void startRandomReads() {
    events.scheduleRepeatedly(() -> events.drawMillis(1, 60), this::startRandomRead);
  }

  public Map<Case, Long> getCaseCounts() {
    return caseCounts;
  }

  /** Waits until every stage has answered a saved read after the last record of every split. */
  public void verifyFinalReads() {
    for (String stage : cluster.getSpec().job().getStageNames()) {
      String key = events.drawElement(cluster.getProducer().getKeys());
      var answer = new CompletableFuture<Totals>();
      events.scheduleRepeatedly(
          () -> Duration.ofSeconds(1),
          () -> {
            var _ = startRead(stage, key, getLastOffsets(), true).thenAccept(answer::complete);
          });
      new ClusterDriver(cluster).waitUntil(() -> "a saved read of " + stage, answer::isDone);
    }
  }

  /** Returns the offset of the last record of each split that has one. */
  public Map<Integer, Long> getLastOffsets() {
    long[] endOffsets = cluster.getProducer().getEndOffsets();
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int split = 0; split < endOffsets.length; split++) {
      if (endOffsets[split] > 0) {
        offsets.put(split, endOffsets[split] - 1);
      }
    }
    return offsets;
  }

  /** The result stays incomplete if no worker answers in time. */
  public CompletableFuture<Totals> startRead(
      String stage, String key, Map<Integer, Long> offsets, boolean isSaved) {
    var answer = new CompletableFuture<Totals>();
    for (SimulatedWorker worker : cluster.getWorkers()) {
      new Read(worker, stage, key, offsets, isSaved, answer).runRead();
    }
    return answer;
  }

  private void startRandomRead() {
    String stage = events.drawElement(cluster.getSpec().job().getStageNames());
    String key = events.drawElement(cluster.getProducer().getKeys());
    boolean isSaved = events.drawBoolean(0.5);
    Map<Integer, Long> offsets = new TreeMap<>();
    if (!isSaved || events.drawBoolean(0.2)) {
      if (events.drawBoolean(0.3)) {
        offsets.putAll(getLastOffsets());
      } else {
        for (InputEvent event : cluster.getProducer().listEvents(stage, key)) {
          offsets.put(event.split(), (long) event.offset());
        }
      }
    }
    var _ = startRead(stage, key, offsets, isSaved);
  }

  private final class Read {
    private final SimulatedWorker worker;
    private final String stage;
    private final String key;
    private final Map<Integer, Long> offsets;
    private ReadOptions options;
    private final CompletableFuture<Totals> answerFuture;
    private final long deadlineNanos = events.getNowNanos() + TIMEOUT.toNanos();
    private final AnswerChecker.ReadStart start;
    private final CheckpointContent savedAtStart =
        cluster.getCheckpointChecker().getLatestContent();
    private @Nullable ReadWait wait;
    private int runCount;

    Read(
        SimulatedWorker worker,
        String stage,
        String key,
        Map<Integer, Long> offsets,
        boolean isSaved,
        CompletableFuture<Totals> answerFuture) {
      this.worker = worker;
      this.stage = stage;
      this.key = key;
      this.offsets = offsets;
      this.answerFuture = answerFuture;
      List<InputPosition> positions = new ArrayList<>();
      offsets.forEach(
          (split, offset) ->
              positions.add(new InputPosition(CountingJob.SOURCE, split.toString(), offset)));
      options = new ReadOptions(Map.of(), positions, isSaved, TIMEOUT);
      start = cluster.getAnswerChecker().startRead(worker.getIncarnation(), stage, key);
    }

    void runRead() {
      runCount++;
      if (events.getNowNanos() < deadlineNanos) {
        worker.runProbe(this::readOnce);
      }
    }

    private void readOnce(BackendReader reader) {
      byte[] bytes = key.getBytes(UTF_8);
      List<String> viewNames = worker.getController().getQueryBackend().getViewNames();
      reader.selectViews(viewNames);
      var result = new ReadResult();
      try {
        if ((wait != null && wait.tryAnswer(result))
            || reader.read(
                viewNames.indexOf(stage),
                KeyGroups.getKeyGroup(bytes),
                bytes,
                bytes.length,
                options,
                result)) {
          checkAnswer(result);
        }
      } catch (ReadPendingException e) {
        wait = e.getWait();
        options = wait.continueOptions(options);
        int waitingRunCount = runCount;
        Runnable repetition =
            () -> {
              if (runCount == waitingRunCount) {
                runRead();
              }
            };
        events.schedule(REPEAT_INTERVAL, repetition);
        awaitChange(e.getWait(), waitingRunCount, repetition);
      } catch (KeyHeldException _) {
        cluster.getAnswerChecker().checkHeldKey(stage, key);
      }
    }

    private void awaitChange(ReadWait awaited, int waitingRunCount, Runnable repetition) {
      if (runCount != waitingRunCount) {
        return;
      }
      CompletableFuture<?> change = awaited.findPendingChange();
      if (change == null) {
        events.schedule(Duration.ZERO, repetition);
      } else {
        var _ =
            change.thenRun(
                () ->
                    events.schedule(
                        Duration.ZERO, () -> awaitChange(awaited, waitingRunCount, repetition)));
      }
    }

    private void checkAnswer(ReadResult result) {
      var answer =
          new AnswerChecker.Answer(
              stage,
              key,
              result.getAttempt(),
              result.getVersion(),
              result.getLagMillis(),
              Totals.parseJson(result.getJson(), 0, result.getJsonLength()));
      AnswerChecker checker = cluster.getAnswerChecker();
      checker.checkAnswer(worker.getIncarnation(), start, answer, events.getWallMillis());
      boolean isInHandoff = cluster.getMetadata().hasHandoff();
      if (!offsets.isEmpty()) {
        checker.checkPositions(answer, offsets);
        countCase(wait == null ? Case.POSITION_AT_ONCE : Case.POSITION_AFTER_WAIT, true);
        countCase(Case.POSITION_IN_SECOND_STAGE, stage.equals(CountingJob.GROUP_STAGE));
        countCase(Case.POSITION_IN_HANDOFF, isInHandoff);
        countCase(Case.POSITION_AFTER_RECOVERY, answer.attempt() > 1);
      }
      if (options.isSaved()) {
        // An operator's restore can replace the saved checkpoint with an older one.
        checker.checkSaved(
            answer, List.of(savedAtStart, cluster.getCheckpointChecker().getLatestContent()));
        countCase(wait == null ? Case.SAVED_AT_ONCE : Case.SAVED_AFTER_WAIT, true);
        countCase(Case.SAVED_IN_HANDOFF, isInHandoff);
        countCase(Case.SAVED_AFTER_RECOVERY, answer.attempt() > 1);
      }
      answerFuture.complete(answer.totals());
    }

    private void countCase(Case kind, boolean hasOccurred) {
      caseCounts.merge(kind, hasOccurred ? 1L : 0L, Long::sum);
    }
  }
}
