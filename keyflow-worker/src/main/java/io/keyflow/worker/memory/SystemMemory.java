package io.keyflow.worker.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads from Linux how much memory this process can have: what it holds, plus its share of what is
 * free in its innermost cgroup with a limit, or else in the machine. What other processes use
 * outside that cgroup does not count, and the page cache counts as free. A changed limit and a move
 * to another cgroup all take effect with the next reading.
 *
 * <p>Thread ownership: confined to one thread.
 */
final class SystemMemory {
  /**
   * One reading.
   *
   * @param origin names the cgroup or the machine that determines {@code limitBytes}
   */
  record Sample(long residentBytes, long limitBytes, String origin) {}

  /** The files and statistics that differ between cgroup v1 and v2. */
  private record Version(List<String> limitFiles, String anonymousKey, String sharedKey) {}

  private record Cgroup(Version version, Path mountPoint, Path directory) {}

  /** A cgroup with a limit, or the machine. */
  private record Scope(String name, long totalBytes, long usedBytes, int workerCount) {}

  private static final Version V1 =
      new Version(List.of("memory.limit_in_bytes"), "total_rss", "total_shmem");
  private static final Version V2 =
      new Version(List.of("memory.max", "memory.high"), "anon", "shmem");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** This part of each limit, up to the maximum, is left to the kernel and the page cache. */
  private static final int LIMIT_BYTES_PER_MARGIN_BYTE = 20;

  private static final long MAX_MARGIN_BYTES = 2L << 30;

  private final Path root;
  private List<String> memberships = List.of();
  private @Nullable Cgroup cgroup;

  /** Reads /proc and the cgroup file system below {@code root}. */
  SystemMemory(Path root) {
    this.root = root;
  }

  /**
   * Takes a reading for one of {@code workerCount} workers on this machine.
   *
   * @param hasConfiguredLimit whether the operator has reserved memory for this worker, so that
   *     only the processes of its own cgroup can take it
   */
  Sample readSample(int workerCount, boolean hasConfiguredLimit) throws IOException {
    long residentBytes = findValue(readLines("proc/self/status"), "VmRSS:") << 10;
    List<String> machine = readLines("proc/meminfo");
    long machineBytes = findValue(machine, "MemTotal:") << 10;
    long usedBytes = machineBytes - (findValue(machine, "MemAvailable:") << 10);
    List<Scope> innermostFirst = new ArrayList<>();
    boolean countsOtherProcesses = !hasConfiguredLimit;
    Cgroup own = findCgroup();
    if (own != null) {
      for (Path directory = own.directory();
          directory != null && directory.startsWith(own.mountPoint());
          directory = directory.getParent()) {
        long limitBytes = readLimit(own, directory);
        if (limitBytes < machineBytes) {
          List<String> statistics = Files.readAllLines(directory.resolve("memory.stat"));
          countsOtherProcesses |= directory.equals(own.directory());
          innermostFirst.add(
              new Scope(
                  "the cgroup",
                  limitBytes,
                  findValue(statistics, own.version().anonymousKey())
                      + findValue(statistics, own.version().sharedKey()),
                  directory.equals(own.directory())
                      ? Math.clamp(countProcesses(directory), 1, workerCount)
                      : workerCount));
        }
      }
    }
    innermostFirst.add(new Scope("the machine", machineBytes, usedBytes, workerCount));
    List<Sample> samples = new ArrayList<>();
    if (countsOtherProcesses) {
      samples.add(shareMemory(innermostFirst.getFirst(), residentBytes));
    }
    for (Scope scope : innermostFirst) {
      samples.add(shareMemory(new Scope(scope.name(), scope.totalBytes(), 0, 1), residentBytes));
    }
    return samples.stream().min(Comparator.comparingLong(Sample::limitBytes)).orElseThrow();
  }

  private static Sample shareMemory(Scope scope, long residentBytes) {
    long usableBytes =
        scope.totalBytes()
            - Math.min(scope.totalBytes() / LIMIT_BYTES_PER_MARGIN_BYTE, MAX_MARGIN_BYTES);
    return new Sample(
        residentBytes,
        Math.min(
            usableBytes, residentBytes + (usableBytes - scope.usedBytes()) / scope.workerCount()),
        "the memory of %s (%d MiB%s)"
            .formatted(
                scope.name(),
                scope.totalBytes() >> 20,
                scope.workerCount() > 1 ? " for %d workers".formatted(scope.workerCount()) : ""));
  }

  /** Returns the process's cgroup with the memory controller, or null if none is mounted. */
  private @Nullable Cgroup findCgroup() throws IOException {
    List<String> newMemberships =
        Files.exists(root.resolve("proc/self/cgroup")) ? readLines("proc/self/cgroup") : List.of();
    if (!newMemberships.equals(memberships)) {
      Cgroup found = null;
      for (String membership : newMemberships) {
        // hierarchy:controllers:path. A v1 memory controller is absent from the v2 hierarchy.
        List<String> fields = List.of(membership.split(":", 3));
        if (hasMemoryOption(fields.get(1))) {
          found = locateCgroup(V1, fields.get(2));
          break;
        } else if (fields.get(1).isEmpty()) {
          found = locateCgroup(V2, fields.get(2));
        }
      }
      cgroup = found;
      memberships = newMemberships;
    }
    return cgroup;
  }

  private @Nullable Cgroup locateCgroup(Version version, String path) throws IOException {
    for (String mount : readLines("proc/self/mountinfo")) {
      // id parent device root mountPoint options... - type source superOptions
      List<String> fields = List.of(WHITESPACE.split(mount));
      String type = fields.get(fields.indexOf("-") + 1);
      boolean isMatch =
          version.equals(V2)
              ? type.equals("cgroup2")
              : type.equals("cgroup") && hasMemoryOption(fields.getLast());
      if (isMatch) {
        Path mountRoot = Path.of(fields.get(3));
        Path mountPoint = root.resolve(fields.get(4).substring(1));
        // A container that sees the host's path has its own cgroup at the mount point.
        Path directory =
            Path.of(path).startsWith(mountRoot)
                ? mountPoint.resolve(mountRoot.relativize(Path.of(path))).normalize()
                : mountPoint;
        return new Cgroup(
            version, mountPoint, Files.isDirectory(directory) ? directory : mountPoint);
      }
    }
    return null;
  }

  private static long readLimit(Cgroup cgroup, Path directory) throws IOException {
    long limitBytes = Long.MAX_VALUE;
    for (String fileName : cgroup.version().limitFiles()) {
      Path file = directory.resolve(fileName);
      String text = Files.exists(file) ? Files.readAllLines(file).getFirst() : "max";
      limitBytes = text.equals("max") ? limitBytes : Math.min(limitBytes, Long.parseLong(text));
    }
    if (cgroup.version().equals(V1)
        && directory.equals(cgroup.mountPoint())
        && directory.equals(cgroup.directory())
        && limitBytes != Long.MAX_VALUE) {
      // The limit of an ancestor outside the container.
      long inheritedBytes =
          findValue(
              Files.readAllLines(directory.resolve("memory.stat")), "hierarchical_memory_limit");
      return inheritedBytes > 0 ? Math.min(limitBytes, inheritedBytes) : limitBytes;
    }
    return limitBytes;
  }

  private static int countProcesses(Path directory) throws IOException {
    return Files.readAllLines(directory.resolve("cgroup.procs")).size();
  }

  private static boolean hasMemoryOption(String options) {
    return List.of(options.split(",")).contains("memory");
  }

  /** Returns the number after {@code key} at the start of a line, or 0 if there is no such line. */
  private static long findValue(List<String> lines, String key) {
    for (String line : lines) {
      if (line.startsWith(key)) {
        List<String> fields = List.of(WHITESPACE.split(line));
        if (fields.getFirst().equals(key)) {
          return Long.parseLong(fields.get(1));
        }
      }
    }
    return 0;
  }

  private List<String> readLines(String path) throws IOException {
    // Mount points and process names need not be UTF-8.
    return Files.readAllLines(root.resolve(path), ISO_8859_1);
  }
}
