package io.keyflow.testkit;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.keyflow.api.evolution.JobSchema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** An immutable copy of a harness's state, timers, watermarks and output. */
public final class HarnessCheckpoint {
  final JobSchema schema;
  final Map<String, byte[]> blocksByStage;
  final Set<String> stagesWithHeldEvents;
  final Map<String, List<String>> filledIndexesByStage;
  final Map<String, Long> sourceWatermarks;
  final Set<String> endedSources;
  final Set<String> endedStages;
  final long timeMillis;
  final List<RecordRouter.SinkRecord> outputRecords;
  final List<RejectedRecord> rejectedRecords;

  HarnessCheckpoint(
      JobSchema schema,
      List<StageRunner<?>> stages,
      SourceTimes sourceTimes,
      long timeMillis,
      RecordRouter router) {
    this.timeMillis = timeMillis;
    this.schema = schema;
    this.blocksByStage =
        stages.stream().collect(toMap(StageRunner::getName, StageRunner::takeSnapshot));
    this.filledIndexesByStage =
        stages.stream().collect(toMap(StageRunner::getName, StageRunner::listFilledIndexes));
    this.stagesWithHeldEvents =
        stages.stream()
            .filter(stage -> stage.getHeldEvents().getSizeBytes() > 0)
            .map(StageRunner::getName)
            .collect(toSet());
    this.sourceWatermarks = Map.copyOf(sourceTimes.watermarks());
    this.endedSources = Set.copyOf(sourceTimes.endedSources());
    this.endedStages =
        IntStream.range(0, stages.size())
            .filter(index -> sourceTimes.findInputEnd(index).isPresent())
            .mapToObj(index -> stages.get(index).getName())
            .collect(toSet());
    this.outputRecords = List.copyOf(router.getOutputRecords());
    this.rejectedRecords = List.copyOf(router.getRejectedRecords());
  }
}
