package io.keyflow.testsupport.runtime;

import io.keyflow.runtime.disk.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The disk of one node, which outlasts its processes, and its faults. It draws random numbers only
 * for the calls and files that it has.
 */
public final class SimulatedDisk {
  /** The kernel writes a page to the device within this time. */
  private static final long WRITEBACK_NANOS = Duration.ofSeconds(30).toNanos();

  private static final double ERROR_PROBABILITY = 0.3;

  /** A copy of all files at one time. */
  public static final class Image {
    private final NavigableMap<String, File> files;

    private Image(NavigableMap<String, File> files) {
      this.files = new TreeMap<>(files);
    }
  }

  /** No code changes {@code content}, so images can share it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record File(byte[] content, long writeNanos) {}

  private final EventQueue events;
  private final NavigableMap<String, File> files = new TreeMap<>();
  private final FaultPeriod noSpace;
  private final FaultPeriod slowdown;
  private final FaultPeriod intermittentErrors;
  private long capacityBytes = 1L << 40;
  private long stallEndNanos;
  private long readByteCount;
  private Consumer<String> readListener = _ -> {};

  public SimulatedDisk(EventQueue events) {
    this.events = events;
    noSpace = new FaultPeriod(events);
    slowdown = new FaultPeriod(events);
    intermittentErrors = new FaultPeriod(events);
  }

  /** While it is active, another program has taken all free space. */
  public FaultPeriod getNoSpace() {
    return noSpace;
  }

  /** While it is active, each task of the disk's executors starts 50 to 500 ms late. */
  public FaultPeriod getSlowdown() {
    return slowdown;
  }

  /** While it is active, calls fail at random, and a failed write leaves a prefix. */
  public FaultPeriod getIntermittentErrors() {
    return intermittentErrors;
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Lets no call return for {@code duration}. */
  public void stallFor(Duration duration) {
    stallEndNanos = Math.max(stallEndNanos, events.getNowNanos() + duration.toNanos());
  }

  /** Changes one bit in each file with the given probability. */
  public void corruptFiles(double probability) {
    for (var entry : files.entrySet()) {
      byte[] content = entry.getValue().content().clone();
      if (content.length > 0 && events.drawBoolean(probability)) {
        RandomGenerator random = events.getRandom();
        content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        entry.setValue(new File(content, entry.getValue().writeNanos()));
      }
    }
  }

  /** Deletes each file with the given probability. With 1, the disk is new. */
  public void loseFiles(double probability) {
    files.keySet().removeIf(_ -> events.drawBoolean(probability));
  }

  public Image takeImage() {
    return new Image(files);
  }

  /** Replaces all files by those of {@code image}, which may be of another disk. */
  public void restoreImage(Image image) {
    files.clear();
    files.putAll(image.files);
  }

  public Set<String> getFileNames() {
    return files.keySet();
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(file -> file.content().length).sum();
  }

  public long getReadByteCount() {
    return readByteCount;
  }

  /** Reports the file name of each read, also of one that fails. */
  public void setReadListener(Consumer<String> listener) {
    readListener = listener;
  }

  /** Deletes, truncates or partly zeroes half of the files that the device may not have yet. */
  void losePower() {
    RandomGenerator random = events.getRandom();
    for (String name : new ArrayList<>(files.keySet())) {
      File file = files.getOrDefault(name, new File(new byte[0], 0));
      if (events.getNowNanos() - file.writeNanos() < WRITEBACK_NANOS && events.drawBoolean(0.5)) {
        int length = file.content().length;
        byte[] prefix = Arrays.copyOf(file.content(), random.nextInt(length + 1));
        switch (random.nextInt(3)) {
          case 0 -> files.remove(name);
          case 1 -> files.put(name, new File(prefix, file.writeNanos()));
          default -> files.put(name, new File(Arrays.copyOf(prefix, length), file.writeNanos()));
        }
      }
    }
  }

  Disk openDisk(SimulatedProcess process) {
    return new ProcessDisk(process);
  }

  /** One process's access. After the end of that process, its calls have no effect. */
  private final class ProcessDisk implements Disk {
    private final SimulatedProcess process;

    ProcessDisk(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public Executor getReadExecutor() {
      return this::startTask;
    }

    @Override
    public Executor getBackgroundExecutor() {
      return this::startTask;
    }

    @Override
    public void writeRange(String name, long position, byte[] array, int offset, int length)
        throws IOException {
      waitForDevice();
      File file = files.get(name);
      byte[] previous = file == null ? new byte[0] : file.content();
      int start = Math.toIntExact(position);
      int writtenBytes = Math.clamp(getFreeBytes() + previous.length - start, 0, length);
      boolean isFailed = intermittentErrors.drawFailure(ERROR_PROBABILITY);
      if (isFailed) {
        writtenBytes = events.getRandom().nextInt(writtenBytes + 1);
      }
      byte[] content = Arrays.copyOf(previous, Math.max(previous.length, start + writtenBytes));
      System.arraycopy(array, offset, content, start, writtenBytes);
      files.put(name, new File(content, events.getNowNanos()));
      if (isFailed || writtenBytes < length) {
        throw new IOException(
            "Injected fault: " + (isFailed ? "input/output error" : "no space left on device"));
      }
    }

    @Override
    public byte[] readRange(String name, long position, int length) throws IOException {
      readListener.accept(name);
      startCall();
      byte[] content = getFile(name).content();
      int start = Math.clamp(position, 0, content.length);
      int count = Math.min(length, content.length - start);
      readByteCount += count;
      return Arrays.copyOfRange(content, start, start + count);
    }

    @Override
    public long getFileSize(String name) throws IOException {
      startCall();
      return getFile(name).content().length;
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
      startCall();
      File file = getFile(name);
      files.remove(name);
      files.put(newName, file);
    }

    @Override
    public void deleteFile(String name) throws IOException {
      startCall();
      files.remove(name);
    }

    @Override
    public List<FileInfo> listFiles(String directory) throws IOException {
      startCall();
      String prefix = directory.isEmpty() || directory.endsWith("/") ? directory : directory + "/";
      return files.tailMap(prefix).entrySet().stream()
          .takeWhile(entry -> entry.getKey().startsWith(prefix))
          .map(entry -> new FileInfo(entry.getKey(), entry.getValue().content().length))
          .toList();
    }

    @Override
    public Space measureSpace() throws IOException {
      startCall();
      return new Space(capacityBytes, getFreeBytes());
    }

    private long getFreeBytes() {
      return noSpace.isActive() ? 0 : Math.max(0, capacityBytes - getUsedBytes());
    }

    private File getFile(String name) throws NoSuchFileException {
      File file = files.get(name);
      if (file == null) {
        throw new NoSuchFileException(name);
      }
      return file;
    }

    private void startTask(Runnable task) {
      if (slowdown.isActive()) {
        events.schedule(events.drawMillis(50, 500), () -> startTaskAfterStall(task));
      } else {
        startTaskAfterStall(task);
      }
    }

    /** A stall delays whole tasks, because suspended callers can resume only in reverse order. */
    private void startTaskAfterStall(Runnable task) {
      if (events.getNowNanos() < stallEndNanos) {
        events.scheduleAt(stallEndNanos, () -> startTaskAfterStall(task));
      } else {
        process.createScheduler("disk").execute(task);
      }
    }

    private void startCall() throws IOException {
      waitForDevice();
      intermittentErrors.injectFailure(ERROR_PROBABILITY, "input/output error");
    }

    private void waitForDevice() throws IOException {
      while (process.isAlive() && events.getNowNanos() < stallEndNanos) {
        events.runFor(Duration.ofNanos(stallEndNanos - events.getNowNanos()));
      }
      if (!process.isAlive()) {
        throw new IOException("The process has ended");
      }
    }
  }
}
