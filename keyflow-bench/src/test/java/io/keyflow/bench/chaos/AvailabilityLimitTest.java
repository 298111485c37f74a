package io.keyflow.bench.chaos;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AvailabilityLimitTest {
  private static final Pattern FAULT_NAME = Pattern.compile("`([a-z0-9-]+)`");

  @Test
  void documentationStatesTheLimitOfEveryFault() throws IOException {
    Map<String, String> documentedLimits =
        Files.readAllLines(Path.of("../docs/guarantees.md")).stream()
            .dropWhile(line -> !line.startsWith("| Faults (`--faults`) |"))
            .skip(2)
            .takeWhile(line -> line.startsWith("|"))
            .map(line -> line.split("\\|", -1))
            .flatMap(
                cells ->
                    FAULT_NAME
                        .matcher(cells[1])
                        .results()
                        .map(name -> Map.entry(name.group(1), cells[3].strip())))
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));

    assertThat(documentedLimits)
        .containsExactlyInAnyOrderEntriesOf(
            Stream.of(ChaosFault.values())
                .collect(toMap(ChaosFault::toString, fault -> fault.getLimit().getDescription())));
  }

  @Test
  void secondFaultKeepsItsLimitOnlyIfTheFirstPermitsARecovery() {
    assertThat(combineLimits(ChaosFault.KILL_LEADER)).isEqualTo(AvailabilityLimit.NO_KEY);
    assertThat(combineLimits(ChaosFault.KILL_KAFKA, ChaosFault.KILL_WORKER))
        .isEqualTo(AvailabilityLimit.ONE_RECOVERY);
    assertThat(combineLimits(ChaosFault.HANG_KEYED_FUNCTION, ChaosFault.KILL_LEADER))
        .isEqualTo(AvailabilityLimit.FAULTY_KEY);
    assertThat(combineLimits(ChaosFault.STORE_OUTAGE, ChaosFault.KILL_WORKER))
        .isEqualTo(AvailabilityLimit.UNTIL_REPAIRED);
  }

  private static AvailabilityLimit combineLimits(ChaosFault... faults) {
    return AvailabilityLimit.combineLimits(List.of(faults));
  }

  @Test
  void reportsARollbackOnlyForFaultsThatNeedNoRecovery() {
    assertThat(AvailabilityLimit.NO_KEY.findNeedlessRollback(1, 2)).isPresent();
    assertThat(AvailabilityLimit.FAULTY_KEY.findNeedlessRollback(1, 2)).isPresent();
    assertThat(AvailabilityLimit.NO_KEY.findNeedlessRollback(2, 2)).isEmpty();
    assertThat(AvailabilityLimit.QUICK_RECOVERY.findNeedlessRollback(1, 2)).isEmpty();
  }

  @Test
  void countsAFallbackWithoutInputFromTheReturnOfTheInput() {
    assertThat(
            AvailabilityLimit.combineFallbackLimits(
                    List.of(ChaosFault.PAUSE_KAFKA, ChaosFault.KILL_OWNER_AND_BACKUP), true)
                .computeExcessMillis(0, 25_001, 20_000))
        .isOne();
    assertThat(
            AvailabilityLimit.combineFallbackLimits(
                List.of(ChaosFault.KILL_OWNER_AND_BACKUP), true))
        .isEqualTo(AvailabilityLimit.ONE_RECOVERY);
  }

  @Test
  void keepsTheLimitOfOneRecoveryAfterANeedlessFallback() {
    List<ChaosFault> faults = List.of(ChaosFault.KILL_WORKER_WITHOUT_KAFKA);

    assertThat(AvailabilityLimit.combineFallbackLimits(faults, true))
        .isEqualTo(AvailabilityLimit.ONE_RECOVERY);
    assertThat(AvailabilityLimit.combineFallbackLimits(faults, false))
        .isEqualTo(AvailabilityLimit.UNTIL_INPUT_RETURNS);
  }
}
