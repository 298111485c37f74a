package io.keyflow.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process of 300 MiB on a machine of 16,000 MiB, of which 12,000 MiB are available. */
class SystemMemoryTest {
  private static final long MIB = 1 << 20;
  private static final String V1_UNLIMITED = "9223372036854771712";
  private static final String V2_MOUNT = "30 25 0:26 / /cgroup2 rw shared:4 - cgroup2 cgroup2 rw";

  @TempDir Path root;
  private SystemMemory system;

  @BeforeEach
  void writeMachineFiles() throws IOException {
    writeFile("proc/self/status", "Name:\tjava\nVmRSS:\t  307200 kB");
    writeFile("proc/meminfo", "MemTotal: 16384000 kB\nMemFree: 1 kB\nMemAvailable: 12288000 kB");
    system = new SystemMemory(root);
  }

  @Test
  void sharesTheFreeMemoryOfTheMachineBetweenItsWorkers() throws IOException {
    assertThat(system.readSample(1, false).limitBytes()).isEqualTo((300 + 12_000 - 800) * MIB);
    assertThat(system.readSample(4, false).limitBytes())
        .isEqualTo((300 + (12_000 - 800) / 4) * MIB);
    assertThat(system.readSample(4, false).origin()).contains("machine", "16000 MiB for 4 workers");
  }

  @Test
  void usesTheWholeV2CgroupOfItsOnlyWorkerWithoutCountingThePageCache() throws IOException {
    writeFile("proc/self/cgroup", "0::/");
    writeFile("proc/self/mountinfo", V2_MOUNT);
    writeV2Cgroup("cgroup2", "" + 1000 * MIB, 300, "7");

    assertThat(system.readSample(4, false).limitBytes()).isEqualTo(950 * MIB);
    assertThat(system.readSample(4, false).origin()).contains("cgroup (1000 MiB)");
  }

  @Test
  void sharesTheLimitOfAnAncestorAndFollowsItsChange() throws IOException {
    writeFile("proc/self/cgroup", "0::/slice/worker");
    writeFile("proc/self/mountinfo", V2_MOUNT);
    writeV2Cgroup("cgroup2/slice/worker", "max", 300, "7");
    writeV2Cgroup("cgroup2/slice", "" + 2000 * MIB, 1500, "");
    assertThat(system.readSample(2, false).limitBytes()).isEqualTo((300 + 200) * MIB);

    writeV2Cgroup("cgroup2/slice", "" + 4000 * MIB, 1500, "");
    assertThat(system.readSample(2, false).limitBytes()).isEqualTo((300 + 1150) * MIB);
  }

  @Test
  void keepsTheLimitOfAContainerWhenOtherContainersFillTheNode() throws IOException {
    writeFile("proc/meminfo", "MemTotal: 16384000 kB\nMemAvailable: 204800 kB");
    writeFile("proc/self/cgroup", "0::/pods/worker");
    writeFile("proc/self/mountinfo", V2_MOUNT);
    writeV2Cgroup("cgroup2/pods/worker", "" + 4000 * MIB, 300, "7");
    writeV2Cgroup("cgroup2/pods", "" + 15_000 * MIB, 14_900, "");

    assertThat(system.readSample(2, false).limitBytes()).isEqualTo(3800 * MIB);
    assertThat(system.readSample(2, true).limitBytes()).isEqualTo(3800 * MIB);
  }

  @Test
  void ignoresOtherProcessesOfTheMachineWithAConfiguredLimit() throws IOException {
    writeFile("proc/meminfo", "MemTotal: 16384000 kB\nMemAvailable: 204800 kB");

    assertThat(system.readSample(4, true).limitBytes()).isEqualTo((16_000 - 800) * MIB);
  }

  @Test
  void prefersTheV1ControllerAndFollowsAMoveToAnotherCgroup() throws IOException {
    writeFile("proc/self/cgroup", "4:memory:/\n0::/");
    writeFile(
        "proc/self/mountinfo", V2_MOUNT + "\n40 36 0:36 / /memory rw - cgroup cgroup rw,memory");
    writeV1Cgroup("memory", V1_UNLIMITED, V1_UNLIMITED);
    writeV1Cgroup("memory/small", "" + 600 * MIB, "" + 600 * MIB);
    assertThat(system.readSample(1, false).origin()).contains("machine");

    writeFile("proc/self/cgroup", "4:memory:/small\n0::/");
    assertThat(system.readSample(1, false).limitBytes()).isEqualTo(570 * MIB);
  }

  @Test
  void findsTheInheritedLimitOfAV1Container() throws IOException {
    writeFile("proc/self/cgroup", "4:memory:/pod/container");
    writeFile(
        "proc/self/mountinfo", "40 36 0:36 /pod/container /memory ro - cgroup cgroup rw,memory");
    writeV1Cgroup("memory", V1_UNLIMITED, "" + 800 * MIB);

    assertThat(system.readSample(1, false).limitBytes()).isEqualTo(760 * MIB);
  }

  private void writeV2Cgroup(String directory, String limit, long usedMib, String processes)
      throws IOException {
    writeFile(directory + "/memory.max", limit);
    writeFile(directory + "/memory.high", "max");
    writeFile(
        directory + "/memory.stat",
        "anon_thp 5\nanon %d\nfile %d\nshmem 0".formatted(usedMib * MIB, 600 * MIB));
    writeFile(directory + "/cgroup.procs", processes);
  }

  private void writeV1Cgroup(String directory, String limit, String inheritedLimit)
      throws IOException {
    writeFile(directory + "/memory.limit_in_bytes", limit);
    writeFile(
        directory + "/memory.stat",
        "hierarchical_memory_limit %s\ntotal_rss %d\ntotal_rss_huge 5"
            .formatted(inheritedLimit, 300 * MIB));
    writeFile(directory + "/cgroup.procs", "7");
  }

  private void writeFile(String path, String content) throws IOException {
    Files.createDirectories(root.resolve(path).getParent());
    Files.writeString(root.resolve(path), content + "\n");
  }
}
