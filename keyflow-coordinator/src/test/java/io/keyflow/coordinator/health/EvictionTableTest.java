package io.keyflow.coordinator.health;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.health.EvictionTable.Evidence;
import io.keyflow.coordinator.health.EvictionTable.Replacement;
import io.keyflow.coordinator.health.EvictionTable.Situation;
import io.keyflow.coordinator.health.EvictionTable.Suspect;
import io.keyflow.coordinator.liveness.FailureDetectorTest.Sections;
import io.keyflow.runtime.config.Settings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rows of docs/failure-detection.md, with the default settings. */
class EvictionTableTest {
  private final EvictionTable table =
      new EvictionTable(Settings.bind(Sections.class, Map.of()).recovery());

  @ParameterizedTest
  @CsvSource({
    "ENDED,             BACKUPS, '',               0",
    "ENDED,             BACKUPS, majority,         0",
    "UNANSWERED,        BACKUPS, '',               340",
    "UNANSWERED,        NONE,    '',               340",
    "UNANSWERED,        BACKUPS, unconfirmed,      10000",
    "UNANSWERED,        BACKUPS, starting,         10000",
    "UNANSWERED,        BACKUPS, majority wide,    10000",
    "PAUSED,            BACKUPS, '',               1100",
    "PAUSED,            STORE,   '',               1100",
    "PAUSED PAUSED,     BACKUPS, '',               1100",
    "PAUSED PAUSED,     STORE,   '',               3200",
    "PAUSED PAUSED,     STORE,   no-backups,       1100",
    "PAUSED PAUSED,     STORE,   majority,         3200",
    "PAUSED PAUSED,     STORE,   wide,             10000",
    "PAUSED PAUSED,     STORE,   shrunk,           10000",
    "PAUSED PAUSED,     NONE,    '',               10000",
    "STARVED,           BACKUPS, '',               4500",
    "STARVED,           STORE,   no-backups,       3200",
    "UNANSWERED PAUSED, BACKUPS, '',               340",
    "UNANSWERED PAUSED, STORE,   '',               1100",
    "ENDED STARVED,     STORE,   '',               1100",
    "ENDED UNANSWERED,  BACKUPS, majority wide,    10000"
  })
  void evictsAfterTheSilenceOfItsRow(
      String evidence, Replacement replacement, String conditions, int expectedMillis) {
    List<String> flags = List.of(conditions.split(" "));
    Function<String, Duration> age =
        flag -> flags.contains(flag) ? Duration.ZERO : Duration.ofHours(1);
    var situation =
        new Situation(
            flags.contains("starting"),
            !flags.contains("no-backups"),
            replacement,
            flags.contains("shrunk"),
            age.apply("majority"),
            age.apply("wide"));
    int silenceMillis = 0;

    while (table
        .computeEvictionDelay(
            createSuspects(evidence, !flags.contains("unconfirmed"), silenceMillis), situation)
        .isPositive()) {
      silenceMillis += 10;
    }

    assertThat(silenceMillis).isEqualTo(expectedMillis);
  }

  private static List<Suspect> createSuspects(String kinds, boolean isConfirmed, int millis) {
    return Arrays.stream(kinds.split(" "))
        .map(Evidence::valueOf)
        .map(
            kind ->
                new Suspect(
                    kind,
                    isConfirmed,
                    millis >= (kind == Evidence.UNANSWERED ? 340 : 1100),
                    ofMillis(millis)))
        .toList();
  }
}
