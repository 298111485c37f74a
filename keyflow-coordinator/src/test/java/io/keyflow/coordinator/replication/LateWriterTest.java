package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateWriterTest {
  /** D5. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abortsAnEntryOnlyIfAnotherWriterCanTakeTheLatePart(boolean hasLargePart) {
    var cluster = new LeaderFixture(3, Map.of("checkpoint.save-interval", "1s"));
    cluster.workers.getFirst().hasLargePart = hasLargePart;
    cluster.workers.getFirst().uploadTime = Duration.ofSeconds(20);

    cluster.events.runFor(Duration.ofSeconds(15));

    assertThat(cluster.listEvents("checkpoint_aborted").isEmpty()).isEqualTo(hasLargePart);
  }
}
