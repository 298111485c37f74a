package io.keyflow.testsupport.connector;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An object store with outages, a full disk, stalls, corrupt reads, writes of unknown outcome and
 * short pages.
 */
public final class SimulatedStore implements CheckpointStore {
  private static final int PAGE_SIZE = 20;
  private static final double ERROR_PROBABILITY = 0.15;

  private final EventQueue events;
  private final @Nullable SimulatedStore parent;
  private NavigableMap<String, byte[]> objects;
  private final FaultPeriod outage;
  private final FaultPeriod fullDisk;
  private final FaultPeriod intermittentErrors;
  private final FaultPeriod stall;
  private final FaultPeriod uploadStall;
  private Consumer<String> deletionListener = _ -> {};
  private Consumer<String> readListener = _ -> {};
  private Consumer<String> writeListener = _ -> {};
  private Predicate<String> isBackgroundRead = _ -> false;
  private Predicate<String> isListingDenied = _ -> false;
  private String slowNameSuffix = "";
  private Duration uploadDuration = Duration.ZERO;
  private Duration readDuration = Duration.ZERO;
  private long writtenBytes;

  /** Creates a store for a test that has no other use for an {@link EventQueue}. */
  public SimulatedStore() {
    this(new EventQueue());
  }

  public SimulatedStore(EventQueue events) {
    this(events, new TreeMap<>(), null);
  }

  private SimulatedStore(
      EventQueue events, NavigableMap<String, byte[]> objects, @Nullable SimulatedStore parent) {
    this.parent = parent;
    this.events = events;
    this.objects = objects;
    this.outage = new FaultPeriod(events);
    this.fullDisk = new FaultPeriod(events);
    this.intermittentErrors = new FaultPeriod(events);
    this.stall = new FaultPeriod(events);
    this.uploadStall = new FaultPeriod(events);
  }

  /** Returns a view of the same objects that this store's faults do not affect. */
  public CheckpointStore createFaultFreeView() {
    return new SimulatedStore(events, objects, null);
  }

  /** Returns one node's view, which has this store's faults and its own. */
  public SimulatedStore createNodeView() {
    return new SimulatedStore(events, objects, this);
  }

  /**
   * Throws during an outage. Unlike a request, it never takes the stall that a test has injected.
   */
  public void checkAccess() throws IOException {
    if (parent != null) {
      parent.checkAccess();
    }
    outage.injectFailure(1, "the store is unavailable");
  }

  public Set<String> getObjectNames() {
    return objects.keySet();
  }

  /** While a node's view is not mounted, it has its own objects, and at first none. */
  public void setMounted(boolean isMounted) {
    objects = isMounted ? Objects.requireNonNull(parent).objects : new TreeMap<>();
  }

  public FaultPeriod getOutage() {
    return outage;
  }

  public FaultPeriod getFullDisk() {
    return fullDisk;
  }

  public FaultPeriod getIntermittentErrors() {
    return intermittentErrors;
  }

  public FaultPeriod getStall() {
    return stall;
  }

  /** Selects the reads that, like {@link #checkAccess}, leave a stall to the next request. */
  public void setBackgroundReads(Predicate<String> isBackgroundRead) {
    this.isBackgroundRead = isBackgroundRead;
  }

  /** Makes each upload through this view take {@code duration}, with progress in every second. */
  public void setUploadDuration(Duration duration) {
    setUploadDuration("", duration);
  }

  /** Like {@link #setUploadDuration(Duration)}, only for the names that end with {@code suffix}. */
  public void setUploadDuration(String suffix, Duration duration) {
    slowNameSuffix = suffix;
    uploadDuration = duration;
  }

  /**
   * Delays the next upload until {@code duration} from now, with progress in every second. Unlike
   * with {@link #setUploadDuration(Duration)}, the uploads of several views progress at the same
   * time.
   */
  public void delayUploadWithProgress(Duration duration) {
    uploadStall.activateFor(duration);
    for (long seconds = 1; seconds <= duration.toSeconds(); seconds++) {
      events.schedule(Duration.ofSeconds(seconds), () -> writtenBytes++);
    }
  }

  /** Reports the name of each object that this store or a node's view of it commits. */
  public void setWriteListener(Consumer<String> listener) {
    writeListener = listener;
  }

  /** Makes each read of a range through this view take {@code duration}. */
  public void setReadDuration(Duration duration) {
    readDuration = duration;
  }

  @Override
  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Reports the object name of each ranged read, also of one that fails. */
  public void setReadListener(Consumer<String> listener) {
    readListener = listener;
  }

  /** Applies to all node views. */
  public void denyListing(String prefix) {
    isListingDenied = listed -> listed.startsWith(prefix);
  }

  public void setDeletionListener(Consumer<String> listener) {
    deletionListener = listener;
  }

  @Override
  public ObjectUpload createObject(String name) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new ObjectUpload() {
      @Override
      public void write(byte[] array, int offset, int length) throws IOException {
        checkFreeSpace();
        content.write(array, offset, length);
      }

      @Override
      public void commit() throws IOException {
        uploadStall.suspendCaller();
        startRequest();
        for (long seconds = name.endsWith(slowNameSuffix) ? uploadDuration.toSeconds() : 0;
            seconds > 0;
            seconds--) {
          writtenBytes++;
          events.runFor(Duration.ofSeconds(1));
        }
        objects.put(name, content.toByteArray());
        (parent == null ? writeListener : parent.writeListener).accept(name);
        intermittentErrors.injectFailure(
            ERROR_PROBABILITY, "the reply to a successful write was lost");
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public InputStream openRange(String name, long offset, long length) throws IOException {
    readListener.accept(name);
    if (readDuration.isPositive()) {
      events.runFor(readDuration);
    }
    byte[] content = getContent(name);
    int start = (int) Math.min(offset, content.length);
    byte[] range =
        Arrays.copyOfRange(content, start, start + (int) Math.min(length, content.length - start));
    if (range.length > 0 && intermittentErrors.drawFailure(ERROR_PROBABILITY)) {
      range[events.getRandom().nextInt(range.length)] ^= 1;
    }
    return new ByteArrayInputStream(range);
  }

  @Override
  public long getObjectSize(String name) throws IOException {
    return getContent(name).length;
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String pageToken) throws IOException {
    startRequest();
    if ((parent == null ? this : parent).isListingDenied.test(prefix)) {
      throw new IOException("The store's policy denies listing " + prefix);
    }
    List<ObjectInfo> page =
        (pageToken == null ? objects.tailMap(prefix, true) : objects.tailMap(pageToken, false))
            .entrySet().stream()
                .takeWhile(entry -> entry.getKey().startsWith(prefix))
                .limit(PAGE_SIZE)
                .map(entry -> new ObjectInfo(entry.getKey(), entry.getValue().length))
                .toList();
    return new ObjectPage(page, page.size() == PAGE_SIZE ? page.getLast().name() : null);
  }

  @Override
  public void deleteObject(String name) throws IOException {
    startRequest();
    deletionListener.accept(name);
    objects.remove(name);
  }

  private byte[] getContent(String name) throws IOException {
    if (isBackgroundRead.test(name)) {
      checkAccess();
    } else {
      startRequest();
    }
    byte[] content = objects.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  private void checkFreeSpace() throws IOException {
    if (parent != null) {
      parent.checkFreeSpace();
    }
    fullDisk.injectFailure(1, "no space left on device");
  }

  private void startRequest() throws IOException {
    if (parent != null) {
      parent.startRequest();
    }
    stall.suspendCaller();
    outage.injectFailure(1, "the store is unavailable");
    intermittentErrors.injectFailure(ERROR_PROBABILITY, "503 Slow Down");
  }
}
