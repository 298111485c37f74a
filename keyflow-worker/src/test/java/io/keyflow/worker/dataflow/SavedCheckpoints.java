package io.keyflow.worker.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.StateSnapshot;
import io.keyflow.worker.task.OutputBlock;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The content of the latest completed checkpoint, and the output that all of them published. */
final class SavedCheckpoints {
  private record KeyGroupId(int stageIndex, int keyGroup) {}

  private final Map<KeyGroupId, Map<Long, byte[]>> chains = new HashMap<>();
  private final Map<SplitId, SplitPosition> positions = new HashMap<>();
  private final Map<String, StageWatermark> clocks = new HashMap<>();
  private final Map<Integer, List<String>> outputBySink = new HashMap<>();
  private long latestId;
  private ResubmissionPosition resubmissionPosition = ResubmissionPosition.getDefaultInstance();

  long getLatestId() {
    return latestId;
  }

  ResubmissionPosition getResubmissionPosition() {
    return resubmissionPosition;
  }

  List<String> getOutput(int sinkIndex) {
    return outputBySink.computeIfAbsent(sinkIndex, _ -> new ArrayList<>());
  }

  StageWatermark getClocks(String stage) {
    return clocks.get(stage);
  }

  void setCatchUpResubmissionBlock(long sequence, int blockIndex) {
    resubmissionPosition =
        resubmissionPosition.toBuilder()
            .setCatchUpSequence(sequence)
            .setCatchUpBlockIndex(blockIndex)
            .build();
  }

  /** Release 0.2.0 wrote none. */
  void clearSnapshotTimes() {
    clocks.replaceAll((_, stage) -> stage.toBuilder().clearSnapshotTimes().build());
  }

  void setCatchUpOffset(long offset) {
    positions.replaceAll((_, position) -> position.toBuilder().setCatchUpOffset(offset).build());
  }

  void addLostPositions(InputPosition lost) {
    for (SplitPosition split : lost.getSplitsList()) {
      long offset = Math.max(split.getNextOffset(), split.getCatchUpOffset());
      positions.compute(
          split.getId(), (_, position) -> position.toBuilder().setCatchUpOffset(offset).build());
    }
  }

  /** Moves every position, as the repair of a truncation does. */
  void setNextOffset(long offset) {
    positions.replaceAll((_, position) -> position.toBuilder().setNextOffset(offset).build());
  }

  long getReadUpToMillis() {
    return positions.values().stream().mapToLong(SplitPosition::getReadUpToMillis).min().orElse(0);
  }

  long sumOffsets() {
    return positions.values().stream().mapToLong(SplitPosition::getNextOffset).sum();
  }

  /** Reads a checkpoint ID, a delimited {@link InputPosition} and snapshot blocks. */
  void loadResource(String name) throws IOException {
    try (var input = new DataInputStream(SavedCheckpoints.class.getResourceAsStream(name))) {
      latestId = input.readLong();
      InputPosition position = InputPosition.parseDelimitedFrom(input);
      position.getSplitsList().forEach(split -> positions.put(split.getId(), split));
      position.getWatermarksList().forEach(stage -> clocks.put(stage.getStage(), stage));
      while (input.available() > 0) {
        chains
            .computeIfAbsent(new KeyGroupId(input.readInt(), input.readInt()), _ -> new TreeMap<>())
            .put(input.readLong(), input.readNBytes(input.readInt()));
      }
    }
  }

  void addSnapshot(WorkerSnapshot snapshot) {
    if (latestId != snapshot.checkpointId().value()) {
      clocks.clear();
    }
    latestId = snapshot.checkpointId().value();
    if (snapshot.input().hasResubmission()) {
      resubmissionPosition = snapshot.input().getResubmission();
    }
    snapshot.input().getSplitsList().forEach(split -> positions.put(split.getId(), split));
    snapshot
        .input()
        .getWatermarksList()
        .forEach(stage -> clocks.merge(stage.getStage(), stage, JobTime::mergeClocks));
    snapshot.outputs().forEach(output -> publishOutput(output.block()));
    for (int stageIndex = 0; stageIndex < snapshot.stages().size(); stageIndex++) {
      for (StateSnapshot state : snapshot.stages().get(stageIndex)) {
        for (SnapshotBlock block : state.getBlocks()) {
          chains
              .computeIfAbsent(
                  new KeyGroupId(stageIndex, block.getKeyGroup()), _ -> new TreeMap<>())
              .put(latestId, block.toByteArray());
        }
      }
    }
  }

  InputPosition getInput(List<SplitId> splits) {
    InputPosition.Builder input =
        InputPosition.newBuilder()
            .setResubmission(resubmissionPosition)
            .addAllWatermarks(clocks.values());

    splits.forEach(
        id ->
            input.addSplits(
                positions.getOrDefault(id, SplitPosition.newBuilder().setId(id).build())));
    return input.build();
  }

  DetachedKeyGroup restoreKeyGroup(int stageIndex, DetachedKeyGroup keyGroup) {
    chains
        .getOrDefault(new KeyGroupId(stageIndex, keyGroup.getKeyGroup()), Map.of())
        .forEach(
            (checkpointId, block) -> keyGroup.applyBlock(checkpointId, block, 0, block.length));
    return keyGroup;
  }

  private void publishOutput(OutputBlock block) {
    try {
      OutputRecords.readRecords(
          block.records(),
          block.records().length,
          (_, value) -> getOutput(block.sinkIndex()).add(new String(value, UTF_8)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
