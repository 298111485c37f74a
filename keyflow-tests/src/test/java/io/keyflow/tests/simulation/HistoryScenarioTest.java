package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import io.keyflow.coordinator.status.ClusterHistory;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.coordinator.status.Incident;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The history explains what has happened, also after its leader is gone. */
class HistoryScenarioTest extends SimulationScenario {
  @Test
  void explainsAnEndedOverloadAfterTheLossOfItsLeader() {
    startCluster(3);
    long startMillis = events.getWallMillis();
    setGroupCost(Duration.ofMillis(90));
    runForSeconds(20);
    setGroupCost(Duration.ZERO);
    driver.waitUntil(() -> "the overload to end", () -> driver.getStatus().incidents().isEmpty());
    long endMillis = events.getWallMillis();
    runForSeconds(6);
    ClusterHistory before = getHistory();

    replaceLeader();
    runForSeconds(10);

    ClusterHistory after = getHistory();
    Incident overload = getIncident(after, "OVERLOAD");
    assertThat(overload.subject()).isEqualTo("stage:groups");
    assertThat(overload.cause()).contains("The lag reached", "Stage 'groups' is the bottleneck");
    assertThat(overload.startTimeMs()).isBetween(startMillis, startMillis + 10_000);
    assertThat(overload.endTimeMs()).isBetween(startMillis + 20_000, endMillis);
    assertThat(after.samples())
        .containsAll(before.samples().subList(0, before.samples().size() - 1))
        .anyMatch(sample -> "stage:groups".equals(sample.bottleneck()) && sample.lagMs() > 5000);
    assertThat(listIncidents(after, "LEADER_CHANGE").getLast().startTimeMs())
        .isGreaterThan(endMillis);
  }

  @Test
  void recordsALastingBottleneckWithoutALag() {
    startCluster(3);
    cluster.getProducer().raiseRate();
    String key = cluster.getProducer().getKeys().getFirst();
    cluster.getProducer().setKeySupplier(() -> key);
    setGroupCost(Duration.ZERO);
    cluster.getWorkers().forEach(worker -> worker.setRecordCost("keys", Duration.ofNanos(930_000)));
    runForSeconds(18);

    ClusterHistory history = getHistory();
    assertThat(history.samples().subList(2, history.samples().size()))
        .allMatch(sample -> sample.lagMs() < 2000);
    assertThat(getIncident(history, "OVERLOAD").cause()).contains(key);
  }

  @Test
  void continuesAnOpenIncidentUnderTheNextLeader() {
    startCluster(3);
    setGroupCost(Duration.ofMillis(90));
    runForSeconds(15);
    Incident overload = getIncident(getHistory(), "OVERLOAD");

    replaceLeader();
    runForSeconds(10);

    Incident continued = getIncident(getHistory(), "OVERLOAD");
    assertThat(continued.startTimeMs()).isEqualTo(overload.startTimeMs());
    assertThat(continued.endTimeMs()).isNull();
  }

  @Test
  void hasAGapAndEndsOpenIncidentsWhereAllNodesWereDown() {
    startCluster(3);
    setGroupCost(Duration.ofMillis(90));
    runForSeconds(15);
    long stopMillis = events.getWallMillis();

    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    cluster.getCoordinators().forEach(coordinator -> coordinator.getProcess().killProcess());
    runForSeconds(70);
    long restartMillis = events.getWallMillis();
    IntStream.range(0, 3).forEach(cluster::startWorker);
    cluster
        .getCoordinators()
        .forEach(node -> cluster.startCoordinator(node.getProcess().getHost()));
    driver.waitUntilServing(2);
    runForSeconds(10);

    ClusterHistory history = getHistory();
    assertThat(history.samples())
        .anyMatch(sample -> sample.endTimeMs() <= stopMillis)
        .anyMatch(sample -> sample.startTimeMs() >= restartMillis)
        .allMatch(
            sample -> sample.endTimeMs() <= stopMillis || sample.startTimeMs() >= restartMillis);
    assertThat(listIncidents(history, "WORKER_PAUSED")).isEmpty();
    assertThat(listIncidents(history, "OVERLOAD").getFirst().endTimeMs())
        .isLessThanOrEqualTo(stopMillis);
    assertThat(driver.getStatus().health()).isEqualTo(ClusterStatus.Health.HEALTHY);
  }

  @Test
  void staysDegradedUntilTheLostWorkersReturn() {
    startCluster(3);
    for (int index = 1; index <= 2; index++) {
      getWorker(index).getProcess().killProcess();
      driver.waitUntilServing(index + 1);
      runForSeconds(5);
    }
    replaceLeader();
    runForSeconds(10);

    ClusterStatus status = driver.getStatus();
    assertThat(status.state()).isEqualTo(ClusterStatus.State.RUNNING);
    assertThat(status.health()).isEqualTo(ClusterStatus.Health.DEGRADED);
    assertThat(status.incidents())
        .extracting(Incident::kind, Incident::subject)
        .contains(
            tuple("WORKER_LOST", getWorker(1).getName()),
            tuple("WORKER_LOST", getWorker(2).getName()),
            tuple("BACKUPS_MISSING", null));

    cluster.startWorker(1);
    cluster.startWorker(2);
    driver.waitUntil(
        () -> "health", () -> driver.getStatus().health() == ClusterStatus.Health.HEALTHY);

    ClusterHistory history = getHistory();
    assertThat(listIncidents(history, "WORKER_LOST"))
        .hasSize(2)
        .allMatch(incident -> incident.endTimeMs() > incident.startTimeMs() + 10_000);
    assertThat(listIncidents(history, "RECOVERY"))
        .hasSize(2)
        .allMatch(incident -> incident.endTimeMs() != null);
  }

  @Test
  void reportsNoBackupsAndNoRatesWhileAllWorkersAreDead() {
    startCluster(3);
    long stopMillis = events.getWallMillis();

    cluster.getWorkers().forEach(worker -> worker.getProcess().killProcess());
    runForSeconds(3);

    ClusterStatus status = driver.getStatus();
    assertThat(status.unprotectedKeyGroupCount()).isEqualTo(16);
    assertThat(status.health()).isEqualTo(ClusterStatus.Health.UNAVAILABLE);
    assertThat(listIncidents(getHistory(), "WORKER_LOST")).hasSize(3);
    runForSeconds(15);
    assertThat(getHistory().samples())
        .filteredOn(sample -> sample.startTimeMs() >= stopMillis)
        .isNotEmpty()
        .allMatch(sample -> sample.recordsPerSecond() == null && sample.workerCount() == 0);
  }

  @Test
  void recordsAStoreOutageASourceOutageAndADrainWithoutARollback() {
    startCluster(3);

    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(15));
    runForSeconds(25);
    cluster
        .getWorkers()
        .forEach(worker -> worker.getSourceOutage().activateFor(Duration.ofSeconds(6)));
    runForSeconds(10);
    driver.callLeader(leader -> leader.drainWorker(getWorker(2).getName()));
    driver.waitUntil(() -> "all incidents to end", () -> driver.getStatus().incidents().isEmpty());

    assertNoRollback();
    ClusterHistory history = getHistory();
    assertThat(history.incidents())
        .extracting(Incident::kind)
        .contains("STORE_UNAVAILABLE", "SOURCE_UNAVAILABLE", "HANDOFF", "WORKER_DRAINED")
        .doesNotContain("WORKER_LOST", "RECOVERY");
    Incident outage = getIncident(history, "SOURCE_UNAVAILABLE");
    assertThat(outage.endTimeMs() - outage.startTimeMs()).isBetween(4000L, 8000L);
  }

  @Test
  void recordsAPausedWorker() {
    startCluster(3);
    long startMillis = events.getWallMillis();

    getWorker(1).getProcess().pauseFor(Duration.ofMillis(900));
    runForSeconds(5);

    Incident pause = getIncident(getHistory(), "WORKER_PAUSED");
    assertThat(pause.subject()).isEqualTo(getWorker(1).getName());
    assertThat(pause.startTimeMs()).isCloseTo(startMillis, within(300L));
    assertThat(pause.endTimeMs()).isBetween(startMillis + 500, startMillis + 1300);
  }

  private void setGroupCost(Duration cost) {
    cluster.getWorkers().forEach(worker -> worker.setRecordCost("groups", cost));
  }

  /** The lost leader returns with an empty disk, so only the log can pass the history on. */
  private void replaceLeader() {
    String host = cluster.getLeader().getProcess().getHost();
    cluster.getLeader().getProcess().killProcess();
    runForSeconds(3);
    cluster.restartWithEmptyDisk(host);
  }

  private ClusterHistory getHistory() {
    return driver.callLeader(_ -> cluster.getLeader().getHistory());
  }

  private static List<Incident> listIncidents(ClusterHistory history, String kind) {
    return history.incidents().stream().filter(incident -> incident.kind().equals(kind)).toList();
  }

  private static Incident getIncident(ClusterHistory history, String kind) {
    assertThat(listIncidents(history, kind)).as("%s in %s", kind, history.incidents()).hasSize(1);
    return listIncidents(history, kind).getFirst();
  }
}
