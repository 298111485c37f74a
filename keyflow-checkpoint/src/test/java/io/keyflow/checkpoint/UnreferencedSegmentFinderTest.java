package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.SegmentManifests.DIRECTORY;
import static io.keyflow.checkpoint.SegmentManifests.createManifest;
import static io.keyflow.checkpoint.SegmentManifests.writeSegment;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.UnreferencedSegmentFinder.Retained;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class UnreferencedSegmentFinderTest {
  private static final long NONE_PENDING = Long.MAX_VALUE;

  private final SimulatedStore store = new SimulatedStore();
  private final UnreferencedSegmentFinder finder = new UnreferencedSegmentFinder(store);

  @Test
  void keepsASegmentOnlyWhileARetainedCheckpointListsIt() throws IOException {
    SegmentUsage pinned = writeSegment(store, 1, 0);
    SegmentUsage intermediate = writeSegment(store, 11, 0);
    SegmentUsage live = writeSegment(store, 21, 0);
    finder.addManifest(createManifest(10, pinned).build());
    finder.addManifest(createManifest(20, intermediate).build());
    finder.addManifest(createManifest(30, live).build());

    assertThat(sweepRepeatedly(NONE_PENDING, 30, 10L, 20L, 30L)).isEmpty();
    assertThat(sweepRepeatedly(NONE_PENDING, 30, 10L, 30L)).containsExactly(getName(intermediate));
    assertThat(sweepRepeatedly(NONE_PENDING, 30, 30L)).containsExactly(getName(pinned));
  }

  @Test
  void keepsASegmentThatHasLostItsStubsWhileItIsStillBeingInstalled() throws IOException {
    SegmentUsage segment = writeSegment(store, 5, 0);
    finder.addManifest(createManifest(10, segment).build());

    assertThat(sweepRepeatedly(5, 20, 20L)).isEmpty();
    assertThat(sweepRepeatedly(NONE_PENDING, 30, 30L)).containsExactly(getName(segment));
  }

  @Test
  void keepsAnUnlistedSegmentUntilABarrierHasFollowedItsWrite() throws IOException {
    // Its ID claims that it is older than the latest checkpoint.
    SegmentUsage segment = writeSegment(store, 0, 0);

    assertThat(sweepRepeatedly(NONE_PENDING, 25, 20L)).isEmpty();
    assertThat(sweepRepeatedly(NONE_PENDING, 27, 25L)).isEmpty();
    assertThat(sweepRepeatedly(0, 31, 30L)).isEmpty();
    assertThat(sweepRepeatedly(NONE_PENDING, 41, 40L)).containsExactly(getName(segment));
  }

  @Test
  void keepsLaterSegmentsAndGenerationsDespiteAnOutdatedViewOfTheLog() throws IOException {
    writeSegment(store, 30, 0);
    store.writeObject(
        new SegmentDirectory("cluster", 31).getObjectName(new SegmentId(1, 0)), new byte[0]);

    assertThat(sweepRepeatedly(NONE_PENDING, 20, 20L)).isEmpty();
    assertThat(sweepRepeatedly(NONE_PENDING, 30, 30L)).isEmpty();
  }

  @Test
  void deletesTheEarlierGenerationOfARestoredSegment() throws IOException {
    SegmentUsage segment = writeSegment(store, 1, 0);
    finder.addManifest(createManifest(10, segment).build());
    finder.addManifest(createManifest(20, segment).setSegmentGeneration(20).build());

    assertThat(sweepRepeatedly(NONE_PENDING, 20, 20L)).containsExactly(getName(segment));
  }

  @Test
  void findsOrphansOnAllPagesAndNothingOfOtherClustersOrPrograms() throws IOException {
    List<String> orphans = new ArrayList<>();
    for (int nonce = 0; nonce < 75; nonce++) {
      orphans.add(getName(writeSegment(store, 1, nonce)));
    }
    store.writeObject(
        new SegmentDirectory("cluster2", 0).getObjectName(new SegmentId(1, 0)), new byte[0]);
    store.writeObject(DIRECTORY.getPrefix() + "notes.txt", new byte[0]);

    assertThat(sweepRepeatedly(NONE_PENDING, 10, 10L)).isEmpty();
    assertThat(sweepRepeatedly(NONE_PENDING, 20, 20L)).isEqualTo(orphans);
  }

  /** Sweeps often enough for two listings, and returns the names that it has deleted. */
  private List<String> sweepRepeatedly(long minPendingId, long lastAllocatedId, Long... retainedIds)
      throws IOException {
    var retained =
        new Retained("cluster", new TreeSet<>(List.of(retainedIds)), minPendingId, lastAllocatedId);
    List<String> deleted = new ArrayList<>();
    for (int count = 0; count < 12; count++) {
      for (String name : finder.findUnreferencedSegments(retained)) {
        store.deleteObject(name);
        deleted.add(name);
      }
    }
    return deleted;
  }

  private static String getName(SegmentUsage segment) {
    return DIRECTORY.getObjectName(segment.id());
  }
}
