package io.keyflow.tests.simulation;

import static io.keyflow.tests.simulation.workload.CountingJob.GROUP_STAGE;
import static io.keyflow.tests.simulation.workload.CountingJob.KEY_STAGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.simulation.cluster.ConditionalReader;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.Totals;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When reads after a position (Q5) and saved reads (Q6) are answered. */
class ConditionalReadScenarioTest extends SimulationScenario {
  @ParameterizedTest
  @ValueSource(strings = {"mesh", "two-hop", "gateway"})
  void answersAfterTheLastRecordWithoutWaitingForABarrier(String exchange) {
    startCluster(
        6,
        2,
        configureLog(false, Map.of("shuffle.exchange", exchange, "checkpoint.backups", "false")));
    var reader = new ConditionalReader(cluster);

    for (String key : cluster.getProducer().getKeys().subList(0, 5)) {
      var answer = reader.startRead(GROUP_STAGE, key, reader.getLastOffsets(), false);
      events.runFor(Duration.ofMillis(500));

      assertThat(answer).isDone();
    }
  }

  @Test
  void waitsInALaterStageOnlyForTheRecordsThatAreHeld() {
    startCluster(3);
    var reader = new ConditionalReader(cluster);
    List<String> keys = cluster.getProducer().getKeys();
    cluster.getProducer().poisonKey(keys.get(0), Duration.ofSeconds(3));
    runForSeconds(2);
    InputEvent held = cluster.getProducer().listEvents(keys.get(0)).getLast();
    InputEvent other = cluster.getProducer().listEvents(keys.get(1)).getLast();

    CompletableFuture<Totals> heldAnswer = readAfter(reader, held);
    CompletableFuture<Totals> otherAnswer = readAfter(reader, other);
    events.runFor(Duration.ofMillis(900));

    assertThat(otherAnswer).isDone();
    assertThat(heldAnswer).isNotDone();
    runForSeconds(4);
    assertThat(heldAnswer).isDone();
  }

  /** A file that was rotated keeps its name and its offset in the job, until it is noticed. */
  @Test
  void answersOnlyOnceTheSourceHasCheckedAReusableSplitIdAfterTheReadBegan() {
    startCluster(3);
    cluster.getSource().enableSplitIdReuse();
    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);
    var reader = new ConditionalReader(cluster);
    InputEvent applied =
        cluster.getProducer().listEvents(cluster.getProducer().getKeys().getFirst()).getFirst();
    CompletableFuture<Totals> first = readAfter(reader, applied);
    runForSeconds(1);
    assertThat(first).isDone();

    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(2));
    events.runFor(Duration.ofMillis(10));
    CompletableFuture<Totals> second = readAfter(reader, applied);
    runForSeconds(1);
    assertThat(second).isNotDone();

    runForSeconds(3);
    assertThat(second).isDone();
  }

  @Test
  void answersASavedReadOfAnUnchangedKeyAtOnceAndOfAHotKeyWithinTwoSaves() {
    startCluster(3);
    var reader = new ConditionalReader(cluster);
    List<String> keys = cluster.getProducer().getKeys();
    cluster.getProducer().setKeySupplier(keys::getFirst);
    cluster.getProducer().raiseRate();
    runForSeconds(5);

    for (String key : keys.subList(1, keys.size())) {
      assertThat(reader.startRead(KEY_STAGE, key, Map.of(), true)).isDone();
    }
    var hotAnswer = reader.startRead(KEY_STAGE, keys.getFirst(), Map.of(), true);

    assertThat(hotAnswer).isNotDone();
    runForSeconds(2);
    assertThat(hotAnswer).isDone();
  }

  private static CompletableFuture<Totals> readAfter(ConditionalReader reader, InputEvent event) {
    return reader.startRead(
        GROUP_STAGE, event.group(), Map.of(event.split(), (long) event.offset()), false);
  }
}
