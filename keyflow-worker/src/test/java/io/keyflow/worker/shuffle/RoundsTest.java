package io.keyflow.worker.shuffle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundsTest {
  private static final long NANOS_PER_MESSAGE = 2_000_000;

  @ParameterizedTest
  @CsvSource({"1,32", "25,32", "49,64"})
  void lengthensTheRoundWithTheMachineCount(int machineCount, long expectedMillis) {
    assertThat(new Rounds(new RoundClock(), NANOS_PER_MESSAGE, machineCount).getPeriodNanos())
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 8, 15})
  void pollsAboutOncePerRoundWhateverTheSourcesDelay(long delayMillis) {
    var rounds = new Rounds(new RoundClock(), NANOS_PER_MESSAGE, 1);
    var schedule = new PollSchedule(rounds);
    long arrivalNanos = 0;
    int pollCount = 0;
    int deliveryCount = 0;

    for (long nowNanos = 0; nowNanos < 1000 * rounds.getPeriodNanos(); pollCount++) {
      boolean hasRecords = nowNanos >= arrivalNanos;
      if (hasRecords) {
        deliveryCount++;
        arrivalNanos =
            nowNanos + schedule.getNanosUntilDelivery(nowNanos) + MILLISECONDS.toNanos(delayMillis);
      }
      nowNanos += schedule.recordPoll(nowNanos, hasRecords);
    }

    assertThat(deliveryCount).isEqualTo(1000);
    assertThat(pollCount).isLessThan(1030);
  }

  @Test
  void endsEachWaitAtItsPhaseOfTheLatestClock() {
    var clock = new RoundClock();
    clock.advanceOffset(MILLISECONDS.toNanos(5));
    clock.advanceOffset(MILLISECONDS.toNanos(3));
    var rounds = new Rounds(clock, NANOS_PER_MESSAGE, 25);

    for (long nowMillis = 0; nowMillis < 64; nowMillis++) {
      long waitMillis = rounds.getNanosUntil(0.25, MILLISECONDS.toNanos(nowMillis)) / 1_000_000;

      assertThat(waitMillis).isBetween(1L, 32L);
      assertThat((nowMillis + 5 + waitMillis) % 32).isEqualTo(8);
    }
  }
}
