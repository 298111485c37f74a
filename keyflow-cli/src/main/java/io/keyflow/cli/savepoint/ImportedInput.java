package io.keyflow.cli.savepoint;

import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.protocol.manifest.InputPosition;
import java.util.List;
import java.util.Optional;

/**
 * What an import knows about the input that its state reflects.
 *
 * @param offsets the first record of each partition that the state does not reflect. A restore
 *     verifies them. A source without any starts where it would in a new job
 * @param stored the stages' watermarks, and the exported positions that have more than an offset.
 *     Those of removed sources are not in {@code offsets}
 * @param rejectedRecords empty if it is unknown which records before {@code offsets} the state
 *     lacks
 */
record ImportedInput(
    List<SplitOffset> offsets,
    InputPosition stored,
    Optional<RejectedRecordsLink> rejectedRecords) {
  static ImportedInput fromOffsets(List<SplitOffset> offsets) {
    return new ImportedInput(offsets, InputPosition.getDefaultInstance(), Optional.empty());
  }

  boolean hasPositions(String sourceName) {
    return offsets.stream().anyMatch(offset -> offset.source().equals(sourceName))
        || !InputBounds.selectPositions(sourceName, stored).isEmpty();
  }
}
