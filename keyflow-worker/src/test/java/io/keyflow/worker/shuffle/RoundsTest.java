package io.keyflow.worker.shuffle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundsTest {
  private static final long NANOS_PER_MESSAGE = 2_000_000;

  @ParameterizedTest
  @CsvSource({"1,32", "25,32", "49,64"})
  void lengthensTheRoundWithTheMachineCount(int machineCount, long expectedMillis) {
    assertThat(new Rounds(new RoundClock(), NANOS_PER_MESSAGE, machineCount).getPeriodNanos())
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"0,-81,19", "19,19,100", "5,5,114", "19,-81,19", "50,19,69"})
  void pollsOncePerRoundAndRepeatsOnlyForALateDelivery(
      long nowMillis, long deliveryMillis, long expectedMillis) {
    var rounds = new Rounds(new RoundClock(), MILLISECONDS.toNanos(100) / 16, 1);

    assertThat(
            rounds.getNanosUntilPoll(
                MILLISECONDS.toNanos(nowMillis), MILLISECONDS.toNanos(deliveryMillis)))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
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
