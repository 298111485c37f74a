package io.keyflow.testkit;

import io.keyflow.api.evolution.JobSchema;
import java.util.List;
import java.util.Map;

/** An immutable copy of a harness's state, timers, watermarks and output. */
public final class HarnessCheckpoint {
  final JobSchema schema;
  final List<byte[]> stageBlocks;
  final Map<String, Long> sourceWatermarks;
  final long timeMillis;
  final List<RecordRouter.SinkRecord> outputRecords;
  final List<RejectedRecord> rejectedRecords;

  HarnessCheckpoint(
      JobSchema schema,
      List<byte[]> stageBlocks,
      Map<String, Long> sourceWatermarks,
      long timeMillis,
      RecordRouter router) {
    this.timeMillis = timeMillis;
    this.schema = schema;
    this.stageBlocks = stageBlocks;
    this.sourceWatermarks = Map.copyOf(sourceWatermarks);
    this.outputRecords = List.copyOf(router.getOutputRecords());
    this.rejectedRecords = List.copyOf(router.getRejectedRecords());
  }
}
