package io.keyflow.worker.backup;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.OutputHeader;
import io.keyflow.protocol.id.CheckpointId;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that a session has received every delta and output block that its owner has captured
 * (M12). An owner of release 0.3.0 sends nothing to check.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class GapDetector {
  /** The session lacks something that its owner lists, and must confirm nothing more. */
  static final class GapException extends IOException {
    GapException(String message) {
      super(message);
    }
  }

  /** {@code keyGroups} are those whose copies can take the next delta. */
  private record Stage(BitSet keyGroups, DeltaIds deltaIds) {}

  private final List<Stage> stages;
  private final NavigableMap<Long, Integer> outputBlockCountsByTag = new TreeMap<>();

  /** The session continues copies of {@code keyGroupsByStage}. */
  GapDetector(List<BitSet> keyGroupsByStage) {
    stages =
        keyGroupsByStage.stream()
            .map(keyGroups -> new Stage((BitSet) keyGroups.clone(), new DeltaIds()))
            .toList();
  }

  void recordInheritance(CheckpointId barrierId, BitSet keyGroups) {
    for (Stage stage : stages) {
      stage.keyGroups().or(keyGroups);
      stage.deltaIds().setIds(keyGroups, barrierId);
    }
  }

  void recordOutput(OutputHeader header) {
    outputBlockCountsByTag.merge(header.getCheckpointId(), 1, Integer::sum);
  }

  void checkBlocks(BlocksHeader header) throws GapException {
    var seedIndexes = new BitSet();
    header.getSeedIndexesList().forEach(seedIndexes::set);
    for (int index = 0; index < header.getPreviousDeltaIdsCount(); index++) {
      Stage stage = stages.get(header.getStageIndex());
      int keyGroup = header.getKeyGroups(index);
      long previousId = header.getPreviousDeltaIds(index);
      if (seedIndexes.get(index)) {
        stage.keyGroups().set(keyGroup);
        stage.deltaIds().setId(keyGroup, previousId);
      } else if (stage.keyGroups().get(keyGroup)
          && stage.deltaIds().getId(keyGroup) == previousId) {
        stage.deltaIds().setId(keyGroup, header.getCheckpointId());
      } else {
        throw new GapException(
            "The delta of key group %d of stage %d at barrier %d follows barrier %d, which the copy lacks"
                .formatted(keyGroup, header.getStageIndex(), header.getCheckpointId(), previousId));
      }
    }
  }

  /** Also forgets the copies that {@code end} omits, because the session may free them. */
  void checkEnd(CheckpointEnd end) throws GapException {
    checkCopies(
        end.getKeyGroupsByStageList().stream().map(KeyGroupSets::decode).toList(),
        end.getDeltaIdSumsList());
    long firstTag =
        end.getOutputBlockCount() == 0 ? Long.MAX_VALUE : end.getFirstOutputCheckpointId();
    outputBlockCountsByTag.headMap(firstTag).clear();
    int blockCount = outputBlockCountsByTag.values().stream().mapToInt(Integer::intValue).sum();
    if (blockCount != end.getOutputBlockCount()) {
      throw new GapException(
          "The copy has %d blocks of unpublished output at barrier %d, expected %d"
              .formatted(blockCount, end.getCheckpointId(), end.getOutputBlockCount()));
    }
  }

  /** Checks that the copies of {@code keyGroupsByStage} have their latest deltas. */
  void checkCopies(List<BitSet> keyGroupsByStage, List<Long> deltaIdSums) throws GapException {
    for (int stageIndex = 0; stageIndex < deltaIdSums.size(); stageIndex++) {
      Stage stage = stages.get(stageIndex);
      BitSet keyGroups = keyGroupsByStage.get(stageIndex);
      stage.keyGroups().and(keyGroups);
      if (!stage.keyGroups().equals(keyGroups)
          || stage.deltaIds().sumIds(keyGroups) != deltaIdSums.get(stageIndex)) {
        throw new GapException(
            "The copies of key groups %s of stage %d lack a seed or a delta"
                .formatted(KeyGroupSets.formatRanges(keyGroups), stageIndex));
      }
    }
  }
}
