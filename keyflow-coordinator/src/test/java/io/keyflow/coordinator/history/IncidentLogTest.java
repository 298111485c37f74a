package io.keyflow.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.Incident;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.history.StoredIncident;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IncidentLogTest {
  private final IncidentLog log = new IncidentLog(List.of());

  @Test
  void ignoresAConditionThatDoesNotLast() {
    observeLag(0, 5000);
    observeLag(1000, 5000);
    log.applyConditions(List.of(), 2000);

    assertThat(log.listUnwrittenIncidents()).isEmpty();
  }

  @Test
  void joinsAConditionThatReturnsAndKeepsItsEarlyCauseAndItsPeak() {
    observeLag(0, 5000);
    observeLag(2000, 7000);
    log.applyConditions(List.of(), 3000);
    observeLag(4000, 6000);
    observeLag(6000, 9000);
    log.applyConditions(List.of(), 7000);

    assertThat(log.listUnwrittenIncidents())
        .map(Incident::fromStored)
        .containsExactly(new Incident("LAG", null, 0, 7000L, "The lag reached 9 s. lag 7000"));
  }

  @Test
  void writesAnIncidentAgainThatHasChangedDuringItsWrite() {
    observeLag(0, 5000);
    observeLag(2000, 5000);
    List<StoredIncident> written = log.listUnwrittenIncidents();

    log.applyConditions(List.of(), 3000);
    log.markWritten(written);

    assertThat(log.listUnwrittenIncidents())
        .singleElement()
        .matches(StoredIncident::hasEndTimeMillis);
  }

  @Test
  void manualNamesEveryKindOfIncident() throws IOException {
    String page = Files.readString(Path.of("../docs/monitoring.md"));

    assertThat(Stream.concat(Stream.of(IncidentKind.values()), Stream.of(WaitReason.Code.values())))
        .allSatisfy(kind -> assertThat(page).contains("`" + kind + "`"));
  }

  private void observeLag(long nowMillis, long lagMillis) {
    log.applyConditions(
        List.of(new Condition("LAG", "", "lag " + lagMillis, 0, 1500, lagMillis)), nowMillis);
  }
}
