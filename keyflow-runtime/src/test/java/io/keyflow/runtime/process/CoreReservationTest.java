package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreReservationTest {
  private static final int MACHINE_CORE_COUNT = 12;

  @TempDir Path directory;
  private CoreReservation reservation;
  private BitSet processCores = createRange(2, 10);
  private BitSet threadCores = new BitSet();
  private int changeCount;
  private boolean isServing = true;
  private long busyTicks;
  private long idleTicks;

  @BeforeEach
  void takeFirstSample() throws IOException {
    reservation =
        new CoreReservation(
            directory.resolve("stat"),
            new CoreAffinity() {
              @Override
              public BitSet getProcessCores() {
                return processCores;
              }

              @Override
              public void setThreadCores(BitSet cores) {
                threadCores = cores;
                changeCount++;
              }
            },
            () -> isServing);
    assertThat(sampleThreadCores(0)).isEqualTo(processCores);
  }

  @Test
  void reservesTheLastQuarterOfLightlyLoadedCoresWithOneCall() throws IOException {
    changeCount = 0;

    assertThat(sampleThreadCores(50)).isEqualTo(createRange(2, 8));
    assertThat(sampleThreadCores(50)).isEqualTo(createRange(2, 8));
    assertThat(changeCount).isOne();
  }

  @Test
  void releasesTheCoresBeforeTheOthersAreSaturated() throws IOException {
    assertThat(sampleThreadCores(60)).isEqualTo(processCores);
    assertThat(sampleThreadCores(50)).isEqualTo(createRange(2, 8));
    assertThat(sampleThreadCores(60)).isEqualTo(createRange(2, 8));
    assertThat(sampleThreadCores(70)).isEqualTo(processCores);
  }

  @Test
  void releasesTheCoresWithoutASampleWhileQueriesAreRefused() throws IOException {
    assertThat(sampleThreadCores(10)).isEqualTo(createRange(2, 8));

    isServing = false;
    reservation.confineCurrentThread();

    assertThat(threadCores).isEqualTo(processCores);
  }

  @Test
  void followsTheCoresOfTheProcess() throws IOException {
    processCores = createRange(0, 4);
    assertThat(sampleThreadCores(10)).isEqualTo(processCores);
    assertThat(sampleThreadCores(10)).isEqualTo(createRange(0, 3));

    processCores = createRange(0, 3);
    assertThat(sampleThreadCores(10)).isEqualTo(processCores);
    assertThat(sampleThreadCores(10)).isEqualTo(processCores);
  }

  @Test
  void reservesNothingIfTheLoadOfACoreIsUnknown() throws IOException {
    processCores = createRange(8, MACHINE_CORE_COUNT + 1);

    assertThat(sampleThreadCores(0)).isEqualTo(processCores);
    assertThat(sampleThreadCores(0)).isEqualTo(processCores);
  }

  @Test
  void confinesOnlyTheCallingThreadOnLinux() throws Exception {
    assumeTrue(NativeFunctions.isLinux());
    var affinity = new LinuxCoreAffinity();
    BitSet allowed = affinity.getProcessCores();
    int coreIndex = allowed.length() - 1;
    var status =
        new FutureTask<>(
            () -> {
              affinity.setThreadCores(createRange(coreIndex, coreIndex + 1));
              return Files.readAllLines(Path.of("/proc/thread-self/status"));
            });

    Thread.ofPlatform().start(status);

    assertThat(status.get()).contains("Cpus_allowed_list:\t" + coreIndex);
    assertThat(affinity.getProcessCores()).isEqualTo(allowed);
  }

  private BitSet sampleThreadCores(int busyPercent) throws IOException {
    busyTicks += busyPercent;
    idleTicks += 100 - busyPercent;
    var text = new StringBuilder("cpu  1 1 1 1 1 1 1 1 1 1\n");
    for (int coreIndex = 0; coreIndex < MACHINE_CORE_COUNT; coreIndex++) {
      text.append("cpu%d %d 0 0 %d 0 0 0 0 0 0\n".formatted(coreIndex, busyTicks, idleTicks));
    }
    Files.writeString(directory.resolve("stat"), text + "intr 1 2 3\n");
    reservation.sampleLoad();
    reservation.confineCurrentThread();
    return threadCores;
  }

  private static BitSet createRange(int startIndex, int endIndex) {
    var cores = new BitSet();
    cores.set(startIndex, endIndex);
    return cores;
  }
}
