package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.memory.WorkerMemory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No interruption fires a processing-time timer or expires a key early, and none starves (T1, T2).
 */
class DataflowTimerRecoveryTest {
  private static final String KEY = TestCluster.KEYS.get(0);
  private static final String OTHER_KEY = TestCluster.KEYS.get(1);
  private static final int MAX_DELAY_SECONDS = 30;
  private static final int TTL_SECONDS = 100;
  private static final long WITH_STATE = 10;
  private static final long WITHOUT_STATE = -1;

  private TestCluster cluster = new TestCluster(2, 1);
  private final Map<String, String> settings = new HashMap<>(Map.of("shuffle.buffer-size", "4KiB"));
  private boolean isFirstStageFailing;
  private boolean isSourceFunctionFailing;
  private Duration callCost = Duration.ZERO;

  /** Stage 0 forwards an event, at once or in a timer. Stage 1 sets or deletes a timeout. */
  private void defineJob(JobBuilder job) {
    readEvents(job)
        .map(
            event -> {
              if (isSourceFunctionFailing && event.second().equals("delete")) {
                throw new IllegalStateException("injected");
              }
              return event;
            })
        .keyBy(Event.class, Event::key)
        .process(
            "first",
            new KeyedFunction<Event, Event>() {
              @Override
              public void processEvent(Event event, KeyedContext<Event> context) {
                if (isFirstStageFailing) {
                  throw new IllegalStateException("injected");
                }
                if (event.second().equals("delete-later")) {
                  context.registerTimer(TimeDomain.PROCESSING_TIME, event.time() - 100);
                } else {
                  context.emit(event);
                }
              }

              @Override
              public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
                context.emit(new Event(context.getKey(), "delete", timestamp + 100));
              }
            })
        .keyBy(Event.class, Event::key)
        .process(
            "timeouts",
            new KeyedFunction<Event, Event>() {
              @Override
              public void processEvent(Event event, KeyedContext<Event> context) {
                cluster.events.skipTime(callCost);
                if (event.second().equals("set")) {
                  context.get(COUNT).set(1L);
                  context.registerTimer(TimeDomain.PROCESSING_TIME, event.time());
                } else if (event.second().equals("delete")) {
                  context.deleteTimer(TimeDomain.PROCESSING_TIME, event.time());
                }
              }

              @Override
              public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
                context
                    .get(COUNT)
                    .set(context.get(COUNT).get() == null ? WITHOUT_STATE : WITH_STATE);
              }
            })
        .withState(COUNT)
        .withView("timeouts", COUNT)
        .withTimeToLive(Duration.ofSeconds(TTL_SECONDS));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "delete-later"})
  void firesOnlyTheTimersThatNoEventHadDeletedDuringAnOutage(String operation) {
    long deadline = startJobWithTimers();
    cluster.source.setFailure(new IOException("no broker"));
    appendEvent(1, KEY, operation, deadline);

    cluster.events.skipTime(Duration.ofSeconds(20));
    cluster.startAttempt(cluster.workers.reversed());
    runForSeconds(2);
    cluster.source.setFailure(null);
    runForSeconds(2);

    assertThat(readTimeouts()).containsExactly(1L, WITH_STATE);
  }

  @Test
  void waitsForABacklogThatTakesLongerThanTheMaximumDelay() {
    limitTimerDelay();
    long deadline = startJobWithTimers();
    callCost = Duration.ofMillis(10);
    cluster.source.setPollSize(50, true);
    for (int index = 0; index < 200 * MAX_DELAY_SECONDS; index++) {
      appendEvent(1, KEY, "other", 0);
    }
    appendEvent(1, KEY, "delete", deadline);

    cluster.startAttempt(cluster.workers.reversed());
    runForSeconds(5);
    cluster.advanceMillis(2000L * MAX_DELAY_SECONDS);

    assertThat(readTimeouts()).containsExactly(1L, WITH_STATE);
  }

  @Test
  void waitsForTheInputThatArrivesDuringTheCatchUp() {
    long deadline = startJobWithTimers() + 3000;
    String key = TestCluster.KEYS.get(2);
    appendEvent(0, key, "set", deadline);
    runForSeconds(1);
    callCost = Duration.ofMillis(10);
    for (int index = 0; index < 700; index++) {
      appendEvent(1, KEY, "other", 0);
    }
    cluster.startAttempt(cluster.workers.reversed());
    cluster.advanceMillis(1500);
    for (int index = 0; index < 500; index++) {
      appendEvent(1, KEY, "other", 0);
    }
    appendEvent(1, key, "delete", deadline);
    assertThat(cluster.events.getWallMillis()).isLessThan(deadline);

    cluster.advanceMillis(20_000);

    assertThat(cluster.readCount(1, key)).isEqualTo(1);
  }

  @Test
  void waitsForTheInputAfterAHandoff() {
    long deadline = startJobWithTimers();
    var handoff = new TestHandoff(cluster, cluster.workers.getLast());
    cluster.source.stallSplit(1);
    appendEvent(1, KEY, "delete", deadline);

    handoff.switchOwnership();
    runForSeconds(10);
    cluster.source.resumeSplit(1);
    runForSeconds(2);

    assertThat(readTimeouts()).containsExactly(1L, WITH_STATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stalled split", "failing source", "held key"})
  void delaysTimersForABoundedTimeThatTheStatusNames(String fault) {
    limitTimerDelay();
    long deadline = startJobWithTimers();
    injectFault(fault);
    appendEvent(1, KEY, "delete", deadline);

    cluster.startAttempt(cluster.workers.reversed());
    runForSeconds(MAX_DELAY_SECONDS - 2);
    assertThat(readTimeouts()).containsExactly(1L, 1L);
    assertThat(describeWaits()).contains("timers of stage 'timeouts' wait", "at most 30 s");

    runForSeconds(5);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);
    assertThat(describeWaits()).doesNotContain("timers of stage");
  }

  /** The seed decides whether the source's first step of the attempt finds credit. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9})
  void stopsWaitingForAFailingSourceThatFirstLackedCredit(long seed) {
    cluster.close();
    cluster = new TestCluster(2, seed);

    delaysTimersForABoundedTimeThatTheStatusNames("failing source");
  }

  @ParameterizedTest
  @ValueSource(strings = {"stalled split", "held key"})
  void continuesTheDelayInAHandoff(String fault) {
    limitTimerDelay();
    long deadline = startJobWithTimers();
    if (fault.equals("held key")) {
      isFirstStageFailing = true;
    } else {
      cluster.source.stallSplit(1);
    }
    appendEvent(1, KEY, "delete", deadline);
    cluster.startAttempt(cluster.workers);
    runForSeconds(MAX_DELAY_SECONDS - 10);

    new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();
    runForSeconds(5);
    assertThat(readTimeouts()).containsExactly(1L, 1L);

    runForSeconds(8);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);
  }

  @Test
  void firesTimersOnTimeOnceItHasCaughtUp() {
    long deadline = startJobWithTimers();
    cluster.startAttempt(cluster.workers.reversed());
    cluster.advanceMillis(deadline - 600 - cluster.events.getWallMillis());
    cluster.source.stallSplit(1);

    cluster.advanceMillis(620);

    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);
  }

  @ParameterizedTest
  @CsvSource({
    "stalled split, none",
    "stalled split, recovery",
    "failing source, none",
    "failing source, recovery",
    "held key, none",
    "held key, recovery",
    "held key, handoff",
    "held record, none",
    "held record, recovery"
  })
  void neitherFiresATimerNorExpiresAKeyBeforeAnEventThatWasInTime(String fault, String change) {
    settings.put("source.max-held-size", "1MiB");
    long deadline = startJobWithTimers();
    injectFault(fault);
    appendEvent(1, KEY, "delete", deadline);
    for (int index = 0; index < 20; index++) {
      appendEvent(1, OTHER_KEY, "other", 0);
    }
    runForSeconds(15);
    switch (change) {
      case "recovery" -> cluster.startAttempt(cluster.workers.reversed());
      case "handoff" -> new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();
      default -> {}
    }

    runForSeconds(TTL_SECONDS);
    assertThat(readTimeouts()).containsExactly(1L, 1L);
    assertThat(describeWaits()).contains("timers of stage 'timeouts' wait", "until it continues");

    removeFaults();
    runForSeconds(70);
    assertThat(readTimeouts()).containsExactly(0L, WITH_STATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"held key", "held record"})
  void keepsAKeyWhoseNextEventIsHeldBeforeItsStage(String fault) {
    limitTimerDelay();
    settings.put("source.max-held-size", "1MiB");
    startJobWithTimers();
    runForSeconds(6);
    injectFault(fault);
    appendEvent(1, KEY, "delete", 0);
    for (int index = 0; index < 20; index++) {
      appendEvent(1, OTHER_KEY, "other", 0);
    }

    runForSeconds(TTL_SECONDS + 10);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);

    removeFaults();
    runForSeconds(70);
    assertThat(readTimeouts()).containsExactly(0L, 0L);
  }

  @Test
  void awaitsAnEventBehindAFullWorkerForLongerThanTheMaximumDelay() {
    limitTimerDelay();
    long deadline = startJobWithTimers();
    TestWorker full =
        cluster.workers.stream()
            .filter(worker -> worker.readCount(1, KEY) == 0)
            .findFirst()
            .orElseThrow();
    TestCluster.KEYS.forEach(key -> appendEvent(0, key, "set", deadline + 1_000_000));
    cluster.advanceMillis(300);
    cluster.takeCheckpoint();
    full.memory.limits = WorkerMemory.ofStateCapacity(1).getLimits();
    cluster.startAttempt(cluster.workers);
    runForSeconds(1);
    assertThat(describeWaits()).contains("Input is paused");
    appendEvent(1, KEY, "delete", deadline);

    runForSeconds(2 * MAX_DELAY_SECONDS);
    setStateCapacity(1L << 30);
    runForSeconds(2);

    assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "delete-later"})
  void waitsForTheInputAfterAPauseWithoutARecovery(String operation) {
    limitTimerDelay();
    long deadline = startJobWithTimers();
    appendEvent(1, KEY, operation, deadline);

    cluster.events.skipTime(Duration.ofSeconds(2 * MAX_DELAY_SECONDS));
    runForSeconds(2);

    assertThat(readTimeouts()).containsExactly(1L, WITH_STATE);
  }

  @Test
  void waitsForTheInputInAnOutageOfTheSourceWithoutARecovery() {
    limitTimerDelay();
    long deadline = startJobWithTimers();
    cluster.source.setFailure(new IOException("no broker"));
    appendEvent(1, KEY, "delete", deadline);

    runForSeconds(MAX_DELAY_SECONDS / 2);
    cluster.source.setFailure(null);
    runForSeconds(2);

    assertThat(readTimeouts()).containsExactly(1L, WITH_STATE);
  }

  @Test
  void ignoresAWorkersWallClock() {
    startJobWithTimers();
    for (TestWorker worker : cluster.workers) {
      worker.environment.getClock().setClusterMillis(cluster.events.getWallMillis());
      worker.environment.getClock().setWallOffset(Duration.ofMinutes(1));
    }

    runForSeconds(2);
    assertThat(readTimeouts()).containsExactly(1L, 1L);
    runForSeconds(4);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);
  }

  @Test
  void firesTimersButExpiresNoKeyWhileTheStateIsFull() {
    long deadline = startJobWithTimers();
    setStateCapacity(1);
    cluster.startAttempt(cluster.workers);
    runForSeconds(6);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);
    appendEvent(1, KEY, "other", deadline);

    runForSeconds(2 * TTL_SECONDS);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);

    setStateCapacity(1L << 30);
    runForSeconds(3);
    assertThat(readTimeouts()).containsExactly(0L, 0L);
  }

  @Test
  void retriesAHeldSourceRecordWhileTheStateIsFull() {
    settings.put("source.max-held-size", "1MiB");
    long deadline = startJobWithTimers();
    injectFault("held record");
    appendEvent(1, KEY, "delete", deadline);
    for (int index = 0; index < 20; index++) {
      appendEvent(1, OTHER_KEY, "other", 0);
    }
    runForSeconds(15);
    setStateCapacity(1);
    cluster.startAttempt(cluster.workers);
    runForSeconds(TTL_SECONDS + 10);
    assertThat(readTimeouts()).containsExactly(WITH_STATE, WITH_STATE);

    removeFaults();
    runForSeconds(70);

    assertThat(readTimeouts()).containsExactly(0L, 0L);
  }

  @Test
  @ExpectedFailure(bug = "full-state-stops-ttl", message = "Input is paused")
  void resumesABacklogWhoseKeysTheTimeToLiveWouldRemove() {
    startJobWithTimers();
    setStateCapacity(1);
    cluster.startAttempt(cluster.workers);
    runForSeconds(6);
    appendEvent(1, TestCluster.KEYS.get(2), "other", 0);

    runForSeconds(2 * TTL_SECONDS);

    assertThat(readTimeouts()).as(describeWaits()).containsExactly(0L, 0L);
  }

  @Test
  @ExpectedFailure(bug = "full-worker-fires-timers", message = "expected: 1L")
  void firesNoTimerBeforeAnEventThatWaitsForItsWorkersMemory() {
    long deadline = startJobWithTimers();
    setStateCapacity(1);
    cluster.startAttempt(cluster.workers);
    runForSeconds(1);
    assertThat(describeWaits()).contains("Input is paused");
    appendEvent(1, KEY, "delete", deadline);

    runForSeconds(10);
    setStateCapacity(1L << 30);
    runForSeconds(2);

    assertThat(cluster.readCount(1, KEY)).isEqualTo(1L);
  }

  /** Saves a timeout of each key, and returns their timestamp, which is 4 s ahead. */
  private long startJobWithTimers() {
    cluster.startJob(this::defineJob, 3, settings);
    long deadline = cluster.events.getWallMillis() + 5000;
    appendEvent(0, KEY, "set", deadline);
    appendEvent(0, OTHER_KEY, "set", deadline);
    runForSeconds(1);
    return deadline;
  }

  private void limitTimerDelay() {
    settings.put("source.max-timer-delay", MAX_DELAY_SECONDS + "s");
  }

  private void injectFault(String fault) {
    switch (fault) {
      case "stalled split" -> cluster.source.stallSplit(1);
      case "failing source" -> cluster.source.setFailure(new IOException("no broker"));
      case "held record" -> isSourceFunctionFailing = true;
      default -> isFirstStageFailing = true;
    }
  }

  private void removeFaults() {
    cluster.source.resumeSplit(1);
    cluster.source.setFailure(null);
    isSourceFunctionFailing = false;
    isFirstStageFailing = false;
  }

  private void setStateCapacity(long capacityBytes) {
    cluster.workers.forEach(
        worker -> worker.memory.limits = WorkerMemory.ofStateCapacity(capacityBytes).getLimits());
  }

  private List<Long> readTimeouts() {
    return List.of(cluster.readCount(1, KEY), cluster.readCount(1, OTHER_KEY));
  }

  private String describeWaits() {
    return cluster.members.stream()
        .flatMap(worker -> worker.dataflow.getWaitConditions(false).stream())
        .map(condition -> condition.getMessage())
        .toList()
        .toString();
  }

  private void appendEvent(int partition, String key, String operation, long deadline) {
    cluster.source.appendRecord(partition, new Event(key, operation, deadline).toJson());
  }

  private void runForSeconds(int secondCount) {
    long endMillis = cluster.events.getWallMillis() + 1000L * secondCount;
    while (cluster.events.getWallMillis() < endMillis) {
      cluster.advanceMillis(230);
      cluster.takeCheckpoint();
    }
  }
}
