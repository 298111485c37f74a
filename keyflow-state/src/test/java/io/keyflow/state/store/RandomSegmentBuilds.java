package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.cold.SegmentUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Advances offloads and compactions by single steps, of which several may be in one key group. */
final class RandomSegmentBuilds {
  private final Random random;
  private final TestSegments segments;
  private final List<SegmentBuild> copying = new ArrayList<>();
  private final List<SegmentBuild> installing = new ArrayList<>();

  RandomSegmentBuilds(Random random, TestSegments segments) {
    this.random = random;
    this.segments = segments;
  }

  /** A new build belongs to {@code keyGroup} of {@code store}. */
  void runStep(KeyedStore store, int keyGroup, long checkpointId) {
    switch (random.nextInt(7)) {
      case 0 -> copying.add(beginBuild(store, keyGroup, checkpointId));
      case 1, 2 -> continueCopy();
      case 3, 4 -> continueInstall();
      default -> segments.finishBuild(beginBuild(store, keyGroup, checkpointId));
    }
  }

  private SegmentBuild beginBuild(KeyedStore store, int keyGroup, long checkpointId) {
    SegmentBuild build = segments.beginSegment(store, keyGroup, checkpointId);
    if (random.nextInt(3) > 0) {
      build.addOldestKeys(1L << random.nextInt(22), Long.MAX_VALUE);
    }
    for (SegmentUsage segment : store.getColdKeys().listSegments()) {
      if (segment.keyGroup() == keyGroup && segment.liveBytes() > 0 && random.nextInt(3) == 0) {
        assertThat(segments.readSegment(segment)).hasSize(segment.sizeBytes());
        build.addSegment(segment.id(), segments.readSegment(segment));
      }
    }
    return build;
  }

  private void continueCopy() {
    if (copying.isEmpty()) {
      return;
    }
    SegmentBuild build = copying.get(random.nextInt(copying.size()));
    if (!build.continueCopy()) {
      copying.remove(build);
      if (segments.writeSegment(build)) {
        installing.add(build);
      }
    }
  }

  private void continueInstall() {
    if (installing.isEmpty()) {
      return;
    }
    SegmentBuild build = installing.get(random.nextInt(installing.size()));
    if (random.nextInt(10) == 0) {
      build.discard();
    }
    if (!build.continueInstall()) {
      installing.remove(build);
    }
  }
}
