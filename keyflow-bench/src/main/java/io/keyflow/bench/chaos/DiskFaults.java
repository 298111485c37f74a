package io.keyflow.bench.chaos;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.keyflow.bench.cluster.RunDirectory;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeProcesses;
import io.keyflow.runtime.events.FileEventLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Damages the files of nodes and of the checkpoint store. Event logs are spared for the checker.
 */
final class DiskFaults {
  static final int CORRUPTION_STRIDE_BYTES = 4096;

  private DiskFaults() {}

  /** Makes every file write of the node fail, as a full disk does, and returns how to end that. */
  static Runnable rejectWrites(LocalNode node) {
    setFileSizeLimit(node, "0");
    return () -> setFileSizeLimit(node, "unlimited");
  }

  /** Covers {@code directory} with an empty read-only one, as a lost network mount does. */
  static Runnable hideDirectory(Path directory) {
    return coverDirectory(ProcessHandle.current(), directory);
  }

  /** Like {@link #hideDirectory}, for one node that has its own mount namespace. */
  static Runnable hideDirectoryFrom(LocalNode node, Path directory) {
    return coverDirectory(ProcessHandle.of(node.pid()).orElseThrow(), directory);
  }

  private static Runnable coverDirectory(ProcessHandle process, Path directory) {
    String namespace = "--mount=/proc/%d/ns/mnt".formatted(process.pid());
    String path = directory.toAbsolutePath().toString();
    NodeProcesses.runProgram(
        List.of("nsenter", namespace, "mount", "-t", "tmpfs", "-o", "ro", "tmpfs", path));
    return () -> {
      if (process.isAlive()) {
        NodeProcesses.runProgram(List.of("nsenter", namespace, "umount", "--lazy", path));
      }
    };
  }

  /**
   * Flips one bit in every 4 KiB of every file, from {@code firstOffset}, and returns how to repair
   * them.
   */
  static Runnable corruptFiles(Path directory, int firstOffset) throws IOException {
    Arena arena = Arena.ofAuto();
    List<MemorySegment> contents = new ArrayList<>();
    for (Path file : listFiles(directory)) {
      try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
        contents.add(channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), arena));
      } catch (NoSuchFileException _) {
        // Retention has deleted it since the listing.
      }
    }
    flipBits(contents, firstOffset);
    return () -> flipBits(contents, firstOffset);
  }

  /** Returns the content of each file of a node that is not running. */
  static Map<Path, byte[]> readFiles(Path directory) throws IOException {
    Map<Path, byte[]> contents = new HashMap<>();
    for (Path file : listFiles(directory)) {
      contents.put(file, Files.readAllBytes(file));
    }
    return contents;
  }

  /** Replaces everything in the directory of a node that is not running by {@code contents}. */
  static void replaceFiles(Path directory, Map<Path, byte[]> contents) throws IOException {
    try (var entries = Files.newDirectoryStream(directory, entry -> !isEventLog(entry))) {
      entries.forEach(RunDirectory::deleteRecursively);
    }
    for (Map.Entry<Path, byte[]> entry : contents.entrySet()) {
      Files.createDirectories(entry.getKey().resolveSibling(""));
      Files.write(entry.getKey(), entry.getValue());
    }
  }

  private static void setFileSizeLimit(LocalNode node, String softLimit) {
    node.findProcess()
        .ifPresent(
            process ->
                NodeProcesses.runProgram(
                    List.of("prlimit", "--pid=" + process.pid(), "--fsize=" + softLimit + ":")));
  }

  private static void flipBits(List<MemorySegment> contents, int firstOffset) {
    for (MemorySegment content : contents) {
      for (long offset = firstOffset;
          offset < content.byteSize();
          offset += CORRUPTION_STRIDE_BYTES) {
        content.set(
            ValueLayout.JAVA_BYTE, offset, (byte) (content.get(ValueLayout.JAVA_BYTE, offset) ^ 1));
      }
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        directory,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (attributes.isRegularFile() && !isEventLog(file)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException exception)
              throws IOException {
            return exception instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, exception);
          }
        });
    return files;
  }

  private static boolean isEventLog(Path file) {
    return String.valueOf(file.getFileName()).startsWith(FileEventLog.FILE_NAME);
  }

  /** Pauses a coordinator while it reads the files of its data directory. */
  static Map<Path, byte[]> copyDisk(TestCluster cluster, String coordinator) throws IOException {
    cluster.getProcesses().sendSignal(coordinator, "STOP");
    Map<Path, byte[]> files =
        readFiles(Path.of(cluster.getProcesses().getNode(coordinator).dataDirectory()));
    cluster.getProcesses().sendSignal(coordinator, "CONT");
    return files;
  }
}
