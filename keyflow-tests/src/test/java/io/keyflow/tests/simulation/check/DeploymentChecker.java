package io.keyflow.tests.simulation.check;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.AuditStage.Visit;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.JobRevision;
import io.keyflow.tests.simulation.workload.OutputEvent;
import io.keyflow.testsupport.connector.SimulatedSink;
import io.keyflow.testsupport.runtime.EventQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Checks that only the job of an attempt answers and emits in it (J1), that no job with a defect
 * runs (J2), and that an added stage has exactly the events since it was added.
 */
@SuppressWarnings("ArrayRecordComponent") // The records are never compared.
public final class DeploymentChecker {
  /** What the runs have exercised. */
  public enum Case {
    DEPLOYMENT,
    ADDED_STAGE,
    REMOVED_STAGE,
    /** A later attempt restores a replicated checkpoint of an earlier job. */
    RECOVERY_FROM_EARLIER_JOB,
    /** An attempt restores a durable checkpoint of an earlier job, and no replicated one. */
    FALLBACK_TO_EARLIER_JOB
  }

  /**
   * @param jobIndex counts the changes of the job in the log
   */
  private record AttemptStart(int jobIndex, JobRevision revision, long[] offsets) {}

  /** The audit stage of this generation has the events from these offsets on. */
  private record AuditStart(int generation, long[] offsets) {}

  /** The job that has taken a checkpoint. */
  private record Origin(int jobIndex, @Nullable AuditStart audit) {}

  private final EventQueue events;
  private final InputProducer producer;
  private final Map<Integer, Integer> jobIndexesByRevision = new HashMap<>(Map.of(0, 0));
  private final Map<Long, AttemptStart> attempts = new HashMap<>();
  private final Map<Long, Origin> originsByAttempt = new HashMap<>();
  private final Map<Long, Origin> originsByCheckpoint = new HashMap<>();
  private final Set<Visit> savedVisits = new HashSet<>();
  private final Set<Visit> publishedVisits = new HashSet<>();
  private final Map<Case, Long> caseCounts = new TreeMap<>();
  private Origin durableOrigin = new Origin(0, null);
  private JobRevision revision = JobRevision.CONFIGURED;

  public DeploymentChecker(EventQueue events, InputProducer producer, SimulatedSink auditSink) {
    this.events = events;
    this.producer = producer;
    auditSink.setPublicationListener((value, _) -> checkAuditOutput(OutputEvent.parseJson(value)));
  }

  public Map<Case, Long> getCaseCounts() {
    return caseCounts;
  }

  /** Must see each commit before the other checkers. */
  public void checkCommit(ClusterMetadata metadata) {
    recordRevision(JobRevision.of(metadata.getJob()));
    if (metadata.getCheckpointsCount() > 0) {
      CompletedCheckpoint durable = MetadataQueries.getDurableCheckpoint(metadata);
      durableOrigin =
          originsByCheckpoint.computeIfAbsent(
              durable.getCheckpointId(),
              _ ->
                  originsByAttempt.containsKey(durable.getAttempt())
                      ? originsByAttempt.get(durable.getAttempt())
                      : continueDurableOrigin(metadata));
    }
    Attempt attempt = metadata.getAttempt();
    if (attempt.getAssignment().getWorkersCount() > 0
        && !attempts.containsKey(attempt.getNumber())) {
      recordAttempt(metadata);
    }
    if (metadata.hasReplicatedCheckpoint()) {
      originsByCheckpoint.putIfAbsent(
          metadata.getReplicatedCheckpoint().getCheckpointId(),
          originsByAttempt.get(attempt.getNumber()));
    }
  }

  /**
   * In an attempt without workers, a restore or a deployment saves the previous durable checkpoint
   * again. It must not have the events of an audit stage that was dropped since (J5).
   */
  private Origin continueDurableOrigin(ClusterMetadata metadata) {
    AuditStart audit = durableOrigin.audit();
    boolean isContinued =
        audit != null
            && JobSchema.fromBytes(metadata.getJob().getSchema().toByteArray())
                .findStage(AuditStage.NAME)
                .filter(stage -> stage.generation() == audit.generation())
                .isPresent();
    return new Origin(durableOrigin.jobIndex(), isContinued ? audit : null);
  }

  JobRevision getRevision(long attempt) {
    return attempts.get(attempt).revision();
  }

  /** Returns the job that has taken a checkpoint. The manifest of a restored one names another. */
  JobRevision getOriginRevision(long checkpointId) {
    int jobIndex = originsByCheckpoint.get(checkpointId).jobIndex();
    return attempts.values().stream()
        .filter(attempt -> attempt.jobIndex() == jobIndex)
        .map(AttemptStart::revision)
        .findFirst()
        .orElse(JobRevision.CONFIGURED);
  }

  public void checkAnswer(long attempt, int answeringRevision) {
    int expected = attempts.get(attempt).revision().number();
    events.checkInvariant(
        answeringRevision == expected,
        () ->
            "J1: revision %d has answered in attempt %d of revision %d"
                .formatted(answeringRevision, attempt, expected));
  }

  /** Once an attempt has started, earlier jobs publish nothing for the input that it reads. */
  void checkOutput(OutputEvent output) {
    Integer jobIndex = jobIndexesByRevision.get(output.revision());
    events.checkInvariant(
        jobIndex != null, () -> "J2: a job that was never deployed has published " + output);
    InputEvent event = output.event();
    attempts.forEach(
        (number, attempt) ->
            events.checkInvariant(
                event.isTimerOutput()
                    || attempt.jobIndex() <= jobIndex
                    || isBelow(event, attempt.offsets()),
                () ->
                    "J1: attempt %d has deposed the job that has published %s"
                        .formatted(number, output)));
  }

  /** Compares the audit stage of a durable checkpoint with the input below {@code offsets}. */
  void checkAuditState(long checkpointId, List<JsonNode> entries, long[] offsets) {
    AuditStart start = originsByCheckpoint.get(checkpointId).audit();
    Map<String, List<Visit>> visitsByKey = new HashMap<>();
    for (JsonNode entry : entries) {
      for (JsonNode visit : entry.get("states").get(AuditStage.STATE)) {
        visitsByKey
            .computeIfAbsent(entry.get("key").asString(), _ -> new ArrayList<>())
            .add(new Visit(visit.get("split").asInt(), visit.get("offset").asInt()));
      }
    }
    for (String key : producer.getKeys()) {
      List<Visit> visits = visitsByKey.getOrDefault(key, List.of());
      savedVisits.addAll(visits);
      for (InputEvent event : producer.listEvents(key)) {
        int count = Collections.frequency(visits, new Visit(event.split(), event.offset()));
        int expected =
            start != null && !isBelow(event, start.offsets()) && isBelow(event, offsets) ? 1 : 0;
        events.checkInvariant(
            count == expected || (count <= 1 && producer.getSourceFaults().mayBeHeld(event)),
            () ->
                "P1: the audit stage of checkpoint %d has %s %d times, expected %d"
                    .formatted(checkpointId, event, count, expected));
      }
    }
  }

  /** Returns whether the audit sink has all that the durable checkpoints of its stage had. */
  public boolean isAuditOutputComplete() {
    // A stage that is removed can have emitted events that no saved state of it lists.
    return publishedVisits.containsAll(savedVisits);
  }

  private void checkAuditOutput(OutputEvent output) {
    checkOutput(output);
    events.checkInvariant(
        publishedVisits.add(new Visit(output.event().split(), output.event().offset())),
        () -> "M3: the audit sink repeats " + output);
  }

  private void recordRevision(JobRevision next) {
    if (next.equals(revision)) {
      return;
    }
    events.checkInvariant(
        next.defect() == JobRevision.Defect.NONE, () -> "J2: the log names " + next);
    jobIndexesByRevision.put(next.number(), jobIndexesByRevision.get(revision.number()) + 1);
    countCase(Case.DEPLOYMENT);
    if ((next.audit() == JobRevision.Audit.NONE) != (revision.audit() == JobRevision.Audit.NONE)) {
      countCase(next.audit() == JobRevision.Audit.NONE ? Case.REMOVED_STAGE : Case.ADDED_STAGE);
    }
    revision = next;
  }

  private void recordAttempt(ClusterMetadata metadata) {
    Attempt attempt = metadata.getAttempt();
    long[] offsets = new long[producer.getEndOffsets().length];
    AttemptHistory.listInputSplits(MetadataQueries.getRestorableInput(metadata))
        .forEach(
            split -> offsets[AttemptHistory.parseSplit(split.getId())] = split.getNextOffset());
    int jobIndex = jobIndexesByRevision.get(revision.number());
    boolean isReplicated = attempt.getReplicatedCheckpointId() > 0;
    Origin restored =
        isReplicated ? originsByCheckpoint.get(attempt.getReplicatedCheckpointId()) : durableOrigin;
    if (restored.jobIndex() < jobIndex
        && attempts.values().stream().anyMatch(earlier -> earlier.jobIndex() == jobIndex)) {
      countCase(isReplicated ? Case.RECOVERY_FROM_EARLIER_JOB : Case.FALLBACK_TO_EARLIER_JOB);
    }
    AuditStart audit =
        JobSchema.fromBytes(metadata.getJob().getSchema().toByteArray())
            .findStage(AuditStage.NAME)
            .map(
                stage ->
                    restored.audit() != null && restored.audit().generation() == stage.generation()
                        ? restored.audit()
                        : new AuditStart(stage.generation(), offsets))
            .orElse(null);
    attempts.put(attempt.getNumber(), new AttemptStart(jobIndex, revision, offsets));
    originsByAttempt.put(attempt.getNumber(), new Origin(jobIndex, audit));
  }

  private static boolean isBelow(InputEvent event, long[] offsets) {
    return event.split() < offsets.length && event.offset() < offsets[event.split()];
  }

  private void countCase(Case reached) {
    caseCounts.merge(reached, 1L, Long::sum);
  }
}
