package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.state.cold.CorruptSegmentException;
import io.keyflow.state.cold.PackCompactionPlanner;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The segments of several key groups share one object of the store (K13). */
class SegmentPackTest {
  private static final int KEY_GROUP_COUNT = 10;
  private static final int KEY_COUNT = 200;
  private static final SegmentId PACK_ID = new SegmentId(3, -4);

  @AutoClose private final TestStore test = new TestStore(KEY_GROUP_COUNT);

  @BeforeEach
  void addKeys() {
    IntStream.range(0, KEY_COUNT).forEach(index -> appendElement("k" + index));
  }

  @Test
  void restoresTheStubsOfAPackAndLoadsTheirKeys() {
    List<Segment> pack = offloadAllKeys();
    List<SegmentUsage> segments = listSegments();
    test.runCheckpoint();

    IntStream.range(0, KEY_GROUP_COUNT).forEach(test::restoreKeyGroup);

    assertThat(pack).extracting(Segment::keyGroup).isSorted().hasSize(KEY_GROUP_COUNT);
    assertThat(listSegments())
        .isEqualTo(segments)
        .allMatch(segment -> segment.id().getObjectId().equals(PACK_ID))
        .allMatch(segment -> segment.getObjectBytes() == concatenate(pack).length)
        .allMatch(segment -> SegmentId.parse(segment.id().toString()).equals(segment.id()));
    addKeys();
    assertThat(listSegments()).isEmpty();
  }

  @Test
  void refusesEveryChangedByteOfAPackAndReorderedSegments() {
    List<Segment> pack = offloadAllKeys();
    byte[] bytes = concatenate(pack);

    SegmentFormat.verifyObject(PACK_ID, bytes);
    for (int index = 0; index < bytes.length; index++) {
      byte[] changed = bytes.clone();
      changed[index] ^= (byte) (1 << (index % Byte.SIZE));
      assertRefused(changed);
    }
    assertRefused(Arrays.copyOf(bytes, bytes.length - 1));
    assertRefused(concatenate(pack.reversed()));
  }

  /** The remaining segments have no garbage of their own. */
  @Test
  void compactsAPackOnceMostOfItsSegmentsAreUnused() {
    offloadAllKeys();
    loadKeyGroupsBelow(2);
    assertThat(PackCompactionPlanner.planCompactions(listSegments())).isEmpty();

    loadKeyGroupsBelow(7);
    List<List<SegmentUsage>> plans = PackCompactionPlanner.planCompactions(listSegments());

    assertThat(test.store.getColdKeys().planCompaction(1 << 20)).isEmpty();
    assertThat(plans).hasSize(3);
    plans.forEach(inputs -> test.segments.compactSegments(test.store, inputs));
    assertThat(listSegments()).hasSize(3).noneMatch(segment -> segment.id().isPacked());
  }

  @Test
  void keepsASparsePackBesideMuchLiveDataOrDuringItsInstallation() {
    var sparse = new SegmentUsage(new SegmentId(1, 1, 0, 1000), 0, 100, 76);
    var pending = new SegmentUsage(new SegmentId(1, 1, 100, 1000), 1, 900, 0);
    var full = new SegmentUsage(new SegmentId(2, 2), 0, 10_000, 9976);

    assertThat(PackCompactionPlanner.planCompactions(List.of(sparse))).hasSize(1);
    assertThat(PackCompactionPlanner.planCompactions(List.of(sparse, pending))).isEmpty();
    assertThat(PackCompactionPlanner.planCompactions(List.of(sparse, full))).isEmpty();
  }

  private List<Segment> offloadAllKeys() {
    List<SegmentBuild> builds = new ArrayList<>();
    for (int keyGroup = KEY_GROUP_COUNT - 1; keyGroup >= 0; keyGroup--) {
      SegmentBuild build = test.store.getColdKeys().beginSegment(PACK_ID, keyGroup);
      build.addOldestKeys(Long.MAX_VALUE, Long.MAX_VALUE);
      builds.add(build);
    }
    return test.segments.finishPack(builds);
  }

  private void loadKeyGroupsBelow(int endKeyGroup) {
    IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> "k" + index)
        .filter(key -> test.getKeyGroup(key) < endKeyGroup)
        .forEach(this::appendElement);
  }

  private void appendElement(String key) {
    test.addElement(key, TestStore.LIST, "x".repeat(100));
  }

  private List<SegmentUsage> listSegments() {
    return test.store.getColdKeys().listSegments();
  }

  private static byte[] concatenate(List<Segment> segments) {
    var output = new ByteArrayOutputStream();
    segments.forEach(segment -> output.writeBytes(segment.bytes()));
    return output.toByteArray();
  }

  private static void assertRefused(byte[] bytes) {
    assertThatThrownBy(() -> SegmentFormat.verifyObject(PACK_ID, bytes))
        .isInstanceOf(CorruptSegmentException.class);
  }
}
