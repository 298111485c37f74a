package io.keyflow.worker.backup;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.routing.KeyGroups;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The barrier of the latest delta of each key group of one stage, initially 0. An owner records
 * what its tasks capture and a holder what it receives, so a difference is a gap (M12).
 *
 * <p>Thread ownership: the transfer thread.
 */
final class DeltaIds {
  /** A holder has a table for each owner and stage, and each owner has few key groups. */
  private static final int PAGE_SIZE = 64;

  private final long[] @Nullable [] pages = new long[KeyGroups.COUNT / PAGE_SIZE][];

  long getId(int keyGroup) {
    long[] page = pages[keyGroup / PAGE_SIZE];
    return page == null ? 0 : page[keyGroup % PAGE_SIZE];
  }

  void setId(int keyGroup, long checkpointId) {
    long[] page = pages[keyGroup / PAGE_SIZE];
    if (page == null) {
      page = new long[PAGE_SIZE];
      pages[keyGroup / PAGE_SIZE] = page;
    }
    page[keyGroup % PAGE_SIZE] = checkpointId;
  }

  void setIds(BitSet keyGroups, CheckpointId checkpointId) {
    keyGroups.stream().forEach(keyGroup -> setId(keyGroup, checkpointId.value()));
  }

  /** No ID of a holder exceeds its owner's, so equal sums imply equal IDs. */
  long sumIds(BitSet keyGroups) {
    return keyGroups.stream().mapToLong(this::getId).sum();
  }
}
