package io.keyflow.worker.task.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.time.EventTime;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.shuffle.Watermark;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One split, which no other split can protect from a wrong clock (K7). */
class SplitWatermarkTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final long DISORDER = 5 * MINUTE;
  private static final long JUMP_DELAY = 20_000;
  private static final long POLL_INTERVAL = 100;
  private static final long START = 1_800_000_000_000L;
  private static final long BACKLOG_START = START - 48 * HOUR;

  /** What a producer writes as a record's timestamp. */
  enum RecordTime {
    TRUE_TIME,
    EVENT_TIME,
    PRESENT,
    SECONDS
  }

  private long elapsedMillis;
  private long wallOffsetMillis;
  private SplitWatermark split = createSplit();

  @ParameterizedTest
  @EnumSource
  void followsABacklogDespiteAProducerThatIsAhead(RecordTime recordTime) {
    var random = new SplittableRandom(1);
    long[] wrongOffsets = {HOUR, 47 * HOUR, 999 * START, 999_999 * START};
    long trueTime = BACKLOG_START;
    for (int poll = 0; poll < 900; poll++, trueTime += 2000) {
      // The wrong producer comes first, and writes most of the records.
      long wrongTime = trueTime + wrongOffsets[random.nextInt(wrongOffsets.length)];
      for (int index = 0; index < 50; index++) {
        addEvent(wrongTime, trueTime, recordTime);
      }
      finishPoll();
      assertThat(getWatermark()).isLessThan(trueTime - DISORDER);
      addEvent(trueTime - random.nextLong(DISORDER), trueTime, recordTime);
    }

    assertThat(getWatermark()).isGreaterThan(trueTime - 3 * DISORDER);
  }

  @Test
  void followsOnlyItsFirstJumpAndOnlyAsFarAsAnotherSplit() {
    addEvent(BACKLOG_START);
    pollFor(5000, _ -> {});
    addEvent(BACKLOG_START + HOUR);
    finishPoll();

    Watermark watermark = split.getMergeableWatermark();
    assertThat(watermark.applyFirstJumps()).isEqualTo(new Watermark(Long.MIN_VALUE, false));
    assertThat(watermark.mergeWith(new Watermark(7, true)).applyFirstJumps())
        .isEqualTo(new Watermark(7, false));
    assertThat(watermark.mergeWith(new Watermark(START, false)).applyFirstJumps())
        .isEqualTo(new Watermark(BACKLOG_START - DISORDER - 1, false));
  }

  @Test
  void givesABackfillAWatermarkAfterTheJumpDelayDespiteWrongRecordsThatCorrectOnesFollow() {
    addEvent(BACKLOG_START + 47 * HOUR);
    for (int index = 0; index <= 100; index++) {
      addEvent(BACKLOG_START + index);
    }
    addEvent(BACKLOG_START + 47 * HOUR);
    addEvent(BACKLOG_START + 100);

    pollFor(JUMP_DELAY, _ -> {});

    assertThat(split.getMergeableWatermark().applyFirstJumps().millis())
        .isEqualTo(BACKLOG_START + 100 - DISORDER - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 50_000})
  void followsNoWrongRecordsThatPrecedeAPauseOfABackfill(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      addEvent(BACKLOG_START + HOUR + index);
    }

    pollFor(5000, _ -> {});

    assertThat(split.getMergeableWatermark().applyFirstJumps().millis()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void followsNoLongRunOfWrongRecordsInABacklog() {
    for (int index = 0; index < 100_000; index++) {
      boolean isWrong = index >= 30_000 && index < 80_000;
      addEvent(BACKLOG_START + (isWrong ? 24 * HOUR : 0) + index);
      assertThat(getWatermark()).isLessThan(BACKLOG_START);
    }

    pollFor(JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(BACKLOG_START + 99_999 - DISORDER - 1);
  }

  @Test
  void ignoresOneCurrentRecordInAPauseOfABackfill() {
    readUntilTrusted(BACKLOG_START);

    addEvent(getWallMillis());
    pollFor(JUMP_DELAY - 2000, _ -> {});
    addEvent(BACKLOG_START + 12 * HOUR);
    pollFor(10 * JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(BACKLOG_START + 12 * HOUR - DISORDER - 1);
  }

  @Test
  void ignoresOneCurrentRecordInALongPauseOfABackfill() {
    readUntilTrusted(BACKLOG_START);
    addEvent(getWallMillis());
    pollFor(10 * JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(BACKLOG_START - DISORDER - 1);
  }

  @Test
  void trustsOneCurrentRecordAfterAGapAsShortAsARecovery() {
    readUntilTrusted(getWallMillis() - DISORDER - MINUTE);
    long eventMillis = getWallMillis();
    addEvent(eventMillis);
    pollFor(2 * JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(eventMillis - DISORDER - 1);
  }

  @Test
  void neverTrustsAnEventTimeThatIsAheadOfItsRecord() {
    readUntilTrusted(BACKLOG_START);

    split.addEvent(getWallMillis(), BACKLOG_START, getWallMillis());
    pollFor(10 * JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(BACKLOG_START - DISORDER - 1);
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheAllowedDisorderDespiteALiveProducerThatIsAheadByLess(RecordTime recordTime) {
    pollFor(
        3 * JUMP_DELAY,
        _ -> {
          addEvent(getWallMillis() + DISORDER - MINUTE, getWallMillis(), recordTime);
          assertThat(getWatermark()).isLessThan(getWallMillis() - DISORDER);
        });

    assertThat(getWatermark()).isEqualTo(getWallMillis() - POLL_INTERVAL - DISORDER - 1);
  }

  @Test
  void keepsTheAllowedDisorderOfABacklogDespiteAnEventThatIsAheadOfItsRecordByLess() {
    readUntilTrusted(BACKLOG_START);

    addEvent(BACKLOG_START + DISORDER - MINUTE, BACKLOG_START, RecordTime.TRUE_TIME);
    pollFor(2 * JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(BACKLOG_START - DISORDER - 1);
  }

  @Test
  void becomesIdleOnlyWhenTheSourceConfirmsAnEmptySplitAfterTheIdleTimeout() {
    for (; elapsedMillis < MINUTE; elapsedMillis += POLL_INTERVAL) {
      split.addSample(0, false, MILLISECONDS.toNanos(elapsedMillis));
      assertThat(split.getWatermark().isIdle()).isFalse();
    }

    finishPoll();

    assertThat(split.getWatermark().isIdle()).isTrue();
  }

  @Test
  void passesAllGapsOfASparseBacklogAfterOneJumpDelay() {
    for (int hour = 0; hour <= 40; hour++) {
      addEvent(BACKLOG_START + hour * HOUR);
    }

    pollFor(JUMP_DELAY, _ -> {});

    assertThat(getWatermark()).isEqualTo(BACKLOG_START + 40 * HOUR - DISORDER - 1);
  }

  @Test
  void trailsAnEndlessSeriesOfGapsByOneJumpDelay() {
    long start = START - 100_000 * HOUR;
    pollFor(10 * JUMP_DELAY, poll -> addEvent(start + poll * HOUR));

    long lastTrustedPoll = 9 * JUMP_DELAY / POLL_INTERVAL;
    assertThat(getWatermark())
        .isBetween(start + (lastTrustedPoll - 2) * HOUR, start + (lastTrustedPoll + 15) * HOUR);
  }

  @Test
  void passesAGapInLiveInputAtOnce() {
    readUntilTrusted(getWallMillis());
    pollFor(HOUR, _ -> {});

    addEvent(getWallMillis());

    assertThat(getWatermark()).isEqualTo(getWallMillis() - DISORDER - 1);
  }

  @Test
  void doesNotCountTimeWithoutReadingTowardsTheJumpDelay() {
    readUntilTrusted(BACKLOG_START);
    long readUpToNanos = MILLISECONDS.toNanos(elapsedMillis);
    addEvent(BACKLOG_START + 47 * HOUR);

    for (int poll = 0; poll < 1000; poll++) {
      elapsedMillis += POLL_INTERVAL;
      split.addSample(readUpToNanos, false, MILLISECONDS.toNanos(elapsedMillis));
    }

    assertThat(getWatermark()).isEqualTo(BACKLOG_START - DISORDER - 1);
    assertThat(split.getWatermark().isIdle()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, START / 1000, START - 48 * HOUR, START / 2})
  void followsLiveInputDespiteAProducerThatIsBehind(long wrongTime) {
    pollFor(
        3 * JUMP_DELAY,
        poll -> {
          addEvent(wrongTime + poll);
          addEvent(getWallMillis());
          addEvent(getWallMillis());
        });

    assertThat(getWatermark()).isGreaterThan(getWallMillis() - DISORDER - 2000);
  }

  @Test
  void followsLiveEventsWhoseRecordTimestampsAreBehind() {
    pollFor(
        3 * JUMP_DELAY,
        _ -> split.addEvent(getWallMillis(), getWallMillis() - 48 * HOUR, getWallMillis()));

    assertThat(getWatermark()).isGreaterThan(getWallMillis() - DISORDER - JUMP_DELAY);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, START / 1000, START * 1000, START * 1_000_000})
  void becomesIdleIfAllEventTimesHaveAWrongUnit(long wrongTime) {
    pollFor(2 * JUMP_DELAY, _ -> addEvent(wrongTime));

    assertThat(split.getWatermark().isIdle()).isTrue();
    assertThat(getWatermark()).isLessThan(BACKLOG_START);
  }

  @Test
  void ignoresAFutureEventWhileTheWallClockIsAhead() {
    readUntilTrusted(START);
    wallOffsetMillis = 1000 * HOUR;

    pollFor(
        5 * JUMP_DELAY,
        _ -> {
          addEvent(START + elapsedMillis);
          addEvent(START + elapsedMillis + 47 * HOUR);
        });

    assertThat(getWatermark() + DISORDER - START).isBetween(elapsedMillis - 1000, elapsedMillis);
  }

  @Test
  void keepsAJumpPendingAcrossARestore() {
    readUntilTrusted(BACKLOG_START);
    addEvent(BACKLOG_START + HOUR);
    SplitPosition.Builder position = SplitPosition.newBuilder();
    split.writePosition(position);

    split = createSplit();
    split.restorePosition(position.build());

    assertThat(getWatermark()).isEqualTo(BACKLOG_START - DISORDER - 1);
    pollFor(JUMP_DELAY, _ -> {});
    assertThat(getWatermark()).isEqualTo(BACKLOG_START + HOUR - DISORDER - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsAtItsGreatestEventTimeDespiteAnOlderLastRecord(boolean isRestoredLast) {
    for (int minute = 0; minute <= 600; minute++) {
      addEvent(BACKLOG_START + minute * MINUTE);
    }
    if (!isRestoredLast) {
      restoreSplit();
    }
    addEvent(BACKLOG_START + HOUR);
    if (isRestoredLast) {
      restoreSplit();
    }

    assertThat(split.getEndedWatermark().endMillis()).isEqualTo(BACKLOG_START + 10 * HOUR);
  }

  @Test
  void endsAtATimeThatIsAheadOfItsRecordButNotAtOneInTheFuture() {
    addEvent(BACKLOG_START + HOUR, BACKLOG_START, RecordTime.TRUE_TIME);
    assertThat(split.getEndedWatermark().endMillis()).isEqualTo(BACKLOG_START + HOUR);

    addEvent(START + 48 * HOUR);
    addEvent(START * 1000);
    assertThat(split.getEndedWatermark().endMillis()).isEqualTo(BACKLOG_START + HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9000})
  void trustsNoWrongRecordsThatPrecedeAPauseForMemory(int wrongCount) {
    for (int index = 0; index < 3000 + wrongCount; index++) {
      addEvent(BACKLOG_START + (index < 3000 ? 0 : 24 * HOUR) + index);
    }

    pauseFor(10 * JUMP_DELAY);

    assertThat(getWatermark()).isEqualTo(BACKLOG_START + 2999 - DISORDER - 1);
  }

  @Test
  void passesTheOlderGapsOfABacklogInAPauseForMemory() {
    long start = START - 100_000 * HOUR;
    for (int index = 0; index < 50_000; index++) {
      addEvent(start + index * HOUR);
    }

    pauseFor(JUMP_DELAY - POLL_INTERVAL);
    assertThat(getWatermark()).isEqualTo(Long.MIN_VALUE);
    pauseFor(POLL_INTERVAL);

    assertThat(getWatermark()).isBetween(start + 38_000 * HOUR, start + 40_000 * HOUR);
  }

  @Test
  @ExpectedFailure(bug = "262", message = "the watermark after the gap")
  void passesAGapThatTheRecordsOfAFullStateHaveFollowed() {
    for (int index = 0; index < 6000; index++) {
      addEvent(BACKLOG_START + (index < 500 ? 0 : HOUR) + 10L * index);
    }

    pauseFor(10 * JUMP_DELAY);

    assertThat(getWatermark())
        .as("the watermark after the gap")
        .isGreaterThan(BACKLOG_START + HOUR);
  }

  @Test
  @ExpectedFailure(bug = "wrong-clock-in-memory-pause", message = "the watermark after the pause")
  void trustsNoLongRunOfWrongRecordsThatPrecedesAPauseForMemory() {
    for (int index = 0; index < 30_000; index++) {
      addEvent(BACKLOG_START + (index < 3000 ? 0 : 24 * HOUR) + index);
    }

    pauseFor(10 * JUMP_DELAY);

    assertThat(getWatermark()).as("the watermark after the pause").isLessThan(BACKLOG_START + HOUR);
  }

  private void pauseFor(long durationMillis) {
    for (long step = 0; step < durationMillis / POLL_INTERVAL; step++) {
      elapsedMillis += POLL_INTERVAL;
      split.addMemoryPause(MILLISECONDS.toNanos(elapsedMillis));
    }
  }

  private void restoreSplit() {
    SplitPosition.Builder position = SplitPosition.newBuilder();
    split.writePosition(position);
    split = createSplit();
    split.restorePosition(position.build());
  }

  private SplitWatermark createSplit() {
    return new SplitWatermark(
        EventTime.of(Long::longValue, Duration.ofMillis(DISORDER)),
        Duration.ofMillis(JUMP_DELAY),
        MILLISECONDS.toNanos(elapsedMillis));
  }

  private void readUntilTrusted(long timestamp) {
    addEvent(timestamp);
    pollFor(JUMP_DELAY, _ -> {});
    assertThat(getWatermark()).isEqualTo(timestamp - DISORDER - 1);
  }

  private void addEvent(long timestamp) {
    addEvent(timestamp, timestamp, RecordTime.EVENT_TIME);
  }

  private void addEvent(long timestamp, long trueTime, RecordTime recordTime) {
    long recordTimestamp =
        switch (recordTime) {
          case TRUE_TIME -> trueTime;
          case EVENT_TIME -> timestamp;
          case PRESENT -> getWallMillis();
          case SECONDS -> trueTime / 1000;
        };
    split.addEvent(timestamp, Math.min(recordTimestamp, getWallMillis()), getWallMillis());
  }

  private void pollFor(long durationMillis, LongConsumer pollAction) {
    for (long poll = 0; poll < durationMillis / POLL_INTERVAL; poll++) {
      pollAction.accept(poll);
      finishPoll();
    }
  }

  private void finishPoll() {
    elapsedMillis += POLL_INTERVAL;
    split.addSample(
        MILLISECONDS.toNanos(elapsedMillis), false, MILLISECONDS.toNanos(elapsedMillis));
  }

  private long getWallMillis() {
    return START + elapsedMillis + wallOffsetMillis;
  }

  private long getWatermark() {
    return split.getWatermark().millis();
  }
}
