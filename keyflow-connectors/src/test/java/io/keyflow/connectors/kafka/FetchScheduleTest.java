package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchScheduleTest {
  @ParameterizedTest
  @CsvSource({"0,10", "8,2", "9,33", "10,32", "13,29", "45,29", "2000,50"})
  void endsTheWaitAtTheNextDeliveryWhileTheScheduleIsValid(long nowMillis, int expectedMillis) {
    var schedule = new FetchSchedule(FetchSchedule.DEFAULT_MAX_WAIT_MILLIS);
    schedule.alignDeliveries(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(32));

    assertThat(schedule.computeWaitMillis(MILLISECONDS.toNanos(nowMillis)))
        .isEqualTo(expectedMillis);
  }

  @Test
  void keepsAConfiguredWait() {
    var schedule = new FetchSchedule(500);
    schedule.alignDeliveries(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(32));

    assertThat(schedule.computeWaitMillis(0)).isEqualTo(500);
  }
}
