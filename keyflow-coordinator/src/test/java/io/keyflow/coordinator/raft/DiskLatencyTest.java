package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskLatencyTest {
  private long nowNanos;
  private final DiskLatency disks = new DiskLatency(() -> 3, () -> nowNanos);

  @Test
  void ignoresOneStalledDisk() {
    recordSamples(30, 60_000, 2, 3);

    assertThat(disks.getMajorityLatencyMillis()).isEqualTo(3);
    assertThat(disks.describeSlowDisks()).isEmpty();
  }

  @Test
  void followsASlowMajorityAtOnceAndNamesItWhenItLasts() {
    recordSamples(1, 300, 2, 200);
    assertThat(disks.getMajorityLatencyMillis()).isEqualTo(200);
    assertThat(disks.describeSlowDisks()).isEmpty();

    recordSamples(30, 300, 2, 200);
    assertThat(disks.describeSlowDisks().orElseThrow())
        .contains("takes 300 ms on coordinator-0, 200 ms on coordinator-2,");
  }

  @Test
  void countsASlowDiskOnceAFastMemberIsSilent() {
    recordSamples(1, 300, 2, 2);
    recordSamples(10, 300, 2);

    assertThat(disks.getMajorityLatencyMillis()).isEqualTo(300);
  }

  private void recordSamples(int roundCount, long... latenciesMillis) {
    for (int round = 0; round < roundCount; round++) {
      nowNanos += DiskLatency.SAMPLE_INTERVAL.toNanos();
      for (int index = 0; index < latenciesMillis.length; index++) {
        disks.recordLatency("coordinator-" + index, latenciesMillis[index]);
      }
    }
  }
}
