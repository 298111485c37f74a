package io.keyflow.worker.task.keyed;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.runtime.Tasklet;
import io.keyflow.state.StateSnapshot;
import io.keyflow.worker.transfer.Transfers;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Streams one keyed task's outgoing key groups to their future owners while events continue: each
 * key group once in full, and then its changes.
 *
 * <p>Invariant: a snapshot resets a key group's record of changes, so {@link #exportAllChanges}
 * precedes every snapshot.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class KeyGroupExporter {
  /** Bounds both the changes that remain at the barrier and how often a busy key is sent. */
  private static final long PASS_INTERVAL_NANOS = 250_000_000;

  /** About a millisecond of encoding. */
  private static final int STEP_BYTES = 512 << 10;

  private static final int END_OF_PASS = -1;

  private final KeyedOperator operator;
  private final int stageIndex;
  private final BitSet keyGroups;
  private final Transfers transfers;
  private final BitSet copiedKeyGroups = new BitSet();
  private int nextChangedKeyGroup = END_OF_PASS;
  private long nextPassNanos;

  KeyGroupExporter(KeyedOperator operator, int stageIndex, BitSet keyGroups, Transfers transfers) {
    this.operator = operator;
    this.stageIndex = stageIndex;
    this.keyGroups = keyGroups;
    this.transfers = transfers;
  }

  BitSet getKeyGroups() {
    return keyGroups;
  }

  /** Exports a bounded amount, and returns the result of {@link Tasklet#runStep}. */
  long runStep(long nowNanos) {
    if (keyGroups.isEmpty() || !transfers.hasCapacity() || operator.isSnapshotInProgress()) {
      return Tasklet.WAIT_FOR_WAKE_UP;
    }
    if (nextChangedKeyGroup == END_OF_PASS && nowNanos >= nextPassNanos) {
      nextChangedKeyGroup = copiedKeyGroups.nextSetBit(0);
    }
    for (long sizeBytes = 0; sizeBytes < STEP_BYTES; ) {
      int uncopiedKeyGroup = keyGroups.nextSetBit(copiedKeyGroups.length());
      if (nextChangedKeyGroup != END_OF_PASS) {
        sizeBytes += sendExport(operator.exportChanges(nextChangedKeyGroup));
        nextChangedKeyGroup = copiedKeyGroups.nextSetBit(nextChangedKeyGroup + 1);
        nextPassNanos = nowNanos + PASS_INTERVAL_NANOS;
      } else if (uncopiedKeyGroup >= 0) {
        sizeBytes += sendExport(operator.exportKeyGroup(uncopiedKeyGroup));
        copiedKeyGroups.set(uncopiedKeyGroup);
      } else {
        return Math.max(Tasklet.RUN_AGAIN, nextPassNanos - nowNanos);
      }
    }
    return Tasklet.RUN_AGAIN;
  }

  /** Sends every change so far, whatever the queue's size. */
  void exportAllChanges() {
    operator.finishSnapshot();
    copiedKeyGroups.stream().forEach(keyGroup -> sendExport(operator.exportChanges(keyGroup)));
  }

  /** Declares the exported state final. Every key group must have been copied. */
  void finishExport(StageWatermark clocks) {
    transfers.sendKeyGroupsEnd(stageIndex, keyGroups, clocks);
  }

  private int sendExport(@Nullable StateSnapshot export) {
    if (export == null) {
      return 0;
    }
    int sizeBytes = export.getBlocks().getFirst().getSizeBytes();
    transfers.sendBlock(stageIndex, export);
    return sizeBytes;
  }
}
