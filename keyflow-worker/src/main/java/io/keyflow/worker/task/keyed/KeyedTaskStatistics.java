package io.keyflow.worker.task.keyed;

import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.protocol.control.ColdStateStatistics;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.StateStatistics;
import io.keyflow.state.cold.ColdStatistics;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.shuffle.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.SpscArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The throughput, the lag, the state size and a sample of the keys of one keyed task.
 *
 * <p>Thread ownership: the task's thread writes. Any thread may read, and one may drain the
 * samples.
 */
public final class KeyedTaskStatistics {
  private static final int KEY_SAMPLE_CAPACITY = 512;

  /** A prime, so that keys that arrive in a cycle are sampled evenly. */
  private static final int KEY_SAMPLE_STRIDE = 7;

  /** The first records of an interval are all sampled, so that a low rate has enough samples. */
  private static final int DENSE_SAMPLE_COUNT = 64;

  /** The capacity is averaged over about this much processing time. */
  private static final double CAPACITY_WINDOW_NANOS = 100e6;

  private final AtomicLong recordCount = new AtomicLong();
  private final AtomicLong processingNanos = new AtomicLong();
  private final AtomicLong inputBytes = new AtomicLong();
  private final AtomicLong outputBytes = new AtomicLong();
  private final AtomicLong loadedKeyCount = new AtomicLong();
  private final AtomicLong offloadedBytes = new AtomicLong();
  private final AtomicLong compactedBytes = new AtomicLong();
  private final AtomicLong inputPauseNanos = new AtomicLong();
  private final SpscArrayQueue<KeySample> keySamples = new SpscArrayQueue<>(KEY_SAMPLE_CAPACITY);
  private final int[] recordCountByKeyGroup = new int[KeyGroups.COUNT];
  private int recordsUntilSample;

  // An unmeasured task counts as slow: 1 MB/s.
  private double recentBytes = 1e4;
  private double recentNanos = 1e7;
  private volatile long watermarkMillis = Long.MIN_VALUE;
  private volatile double bytesPerNano = recentBytes / recentNanos;
  private volatile StateStatistics stateStatistics = new StateStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0);

  private volatile long readUpToNanos = Progress.UNKNOWN_TIME;
  private volatile long restoredLimitNanos = Progress.UNKNOWN_TIME;
  private volatile boolean isRestoredLimitRecorded;
  private volatile boolean isReadUpToFrozen;
  private volatile @Nullable TimerWaits timerWaits;
  private volatile ColdStatistics coldStatistics = ColdStatistics.EMPTY;
  private volatile @Nullable List<SegmentUsage> segments;
  private volatile @Nullable WaitCondition loadWait;
  private volatile @Nullable WaitCondition indexWait;
  private volatile long barrierLagMillis = Long.MAX_VALUE;

  /** Returns the {@link Progress#readUpToNanos} that the task's state reflects. */
  public long getReadUpToNanos() {
    long timeNanos = readUpToNanos;
    return timeNanos == Progress.UNKNOWN_TIME ? restoredLimitNanos : timeNanos;
  }

  /** Like {@link #getReadUpToNanos}, but omits a limit that the checkpoint has not recorded. */
  public long getReportedReadUpToNanos() {
    return isRestoredLimitRecorded ? getReadUpToNanos() : readUpToNanos;
  }

  /**
   * Sets the result of {@link #getReadUpToNanos} until the input's time is known.
   *
   * @param isRecorded false if {@code timeNanos} stands for the Unix epoch, because the checkpoint
   *     does not say what earlier stages hold
   */
  void setRestoredLimit(long timeNanos, boolean isRecorded) {
    isRestoredLimitRecorded = isRecorded;
    restoredLimitNanos = timeNanos;
  }

  private volatile HeldEvents.Summary heldSummary = HeldEvents.Summary.NONE;

  /** Returns the number of records processed since the process started. */
  public long getRecordCount() {
    return recordCount.get();
  }

  /** Returns the elapsed time spent on those records. */
  public long getProcessingNanos() {
    return processingNanos.get();
  }

  public long getInputBytes() {
    return inputBytes.get();
  }

  /** Returns what those records have written to sinks. It omits the output of timers. */
  public long getOutputBytes() {
    return outputBytes.get();
  }

  void addOutputBytes(long byteCount) {
    outputBytes.addAndGet(byteCount);
  }

  /** Returns the rate at which the task consumes input while it is processing. */
  public double getBytesPerNano() {
    return bytesPerNano;
  }

  public StateStatistics getStateStatistics() {
    return stateStatistics;
  }

  /** Returns keys sampled from the first records since the previous call. */
  public List<KeySample> drainKeySamples() {
    List<KeySample> keys = new ArrayList<>();
    keySamples.drain(keys::add, KEY_SAMPLE_CAPACITY);
    return keys;
  }

  /** Like {@link #drainKeySamples}, with only their text. */
  public List<String> drainSampledKeys() {
    return drainKeySamples().stream().map(KeySample::text).toList();
  }

  /**
   * Stops or resumes the advance of {@link #getReadUpToNanos}. It stops while the task still
   * answers for key groups that it has retired. Any thread may call this.
   */
  public void setReadUpToFrozen(boolean isFrozen) {
    isReadUpToFrozen = isFrozen;
  }

  void advanceReadUpTo(long timeNanos) {
    if (!isReadUpToFrozen) {
      // A job without splits can get one in a handoff.
      readUpToNanos =
          readUpToNanos == Progress.NO_INPUT ? timeNanos : Math.max(readUpToNanos, timeNanos);
    }
  }

  /** Returns the age of the input behind the attempt's latest barrier, when that arrived. */
  public long getBarrierLagMillis() {
    return barrierLagMillis;
  }

  void setBarrierLagMillis(long lagMillis) {
    barrierLagMillis = lagMillis;
  }

  void resetReadUpTo() {
    timerWaits = null;
    loadWait = null;
    indexWait = null;
    segments = null;
    barrierLagMillis = Long.MAX_VALUE;
    isReadUpToFrozen = false;
    setRestoredLimit(Progress.UNKNOWN_TIME, false);
    readUpToNanos = Progress.UNKNOWN_TIME;
  }

  public Optional<WaitCondition> getWaitCondition() {
    return Optional.ofNullable(loadWait)
        .or(this::findCallWait)
        .or(() -> Optional.ofNullable(timerWaits).flatMap(TimerWaits::getWaitCondition))
        .or(() -> Optional.ofNullable(indexWait));
  }

  private Optional<WaitCondition> findCallWait() {
    String message = getHeldSummary().callDelay();
    return message.isEmpty()
        ? Optional.empty()
        : Optional.of(
            WaitCondition.newBuilder()
                .setKind(WaitCondition.Kind.KIND_CALLS_DELAYED)
                .setMessage(message)
                .build());
  }

  void setIndexWait(@Nullable WaitCondition condition) {
    indexWait = condition;
  }

  void setLoadWait(@Nullable WaitCondition condition) {
    loadWait = condition;
  }

  ColdStatistics getColdStatistics() {
    return coldStatistics;
  }

  void setColdStatistics(ColdStatistics statistics) {
    coldStatistics = statistics;
  }

  /** Returns the segments of the task's key groups, or null until it has them all. */
  public @Nullable List<SegmentUsage> getSegments() {
    return segments;
  }

  void setSegments(List<SegmentUsage> segments) {
    this.segments = segments;
  }

  void countLoadedKey() {
    loadedKeyCount.incrementAndGet();
  }

  void addSegmentBytes(int byteCount, boolean isCompaction) {
    (isCompaction ? compactedBytes : offloadedBytes).addAndGet(byteCount);
  }

  void addInputPause(long durationNanos) {
    inputPauseNanos.addAndGet(durationNanos);
  }

  /** Adds this task's cold state to that of its worker. All its tasks pause the input together. */
  public void addColdState(ColdStateStatistics.Builder sum) {
    ColdStatistics cold = coldStatistics;
    sum.setKeyCount(sum.getKeyCount() + cold.coldKeyCount())
        .setLiveBytes(sum.getLiveBytes() + cold.liveBytes())
        .setSegmentBytes(sum.getSegmentBytes() + cold.segmentBytes())
        .setSegmentCount(sum.getSegmentCount() + cold.segmentCount())
        .setLoadedKeyCount(sum.getLoadedKeyCount() + loadedKeyCount.get())
        .setOffloadedBytes(sum.getOffloadedBytes() + offloadedBytes.get())
        .setCompactedBytes(sum.getCompactedBytes() + compactedBytes.get())
        .setInputPauseNanos(Math.max(sum.getInputPauseNanos(), inputPauseNanos.get()));
  }

  void setTimerWaits(TimerWaits waits) {
    timerWaits = waits;
  }

  public long getWatermarkMillis() {
    return watermarkMillis;
  }

  void setWatermarkMillis(long millis) {
    watermarkMillis = millis;
  }

  public HeldEvents.Summary getHeldSummary() {
    return heldSummary;
  }

  void setHeldSummary(HeldEvents.Summary summary) {
    heldSummary = summary;
  }

  /** Takes over what describes the state, with the state itself. */
  void continueFrom(KeyedTaskStatistics predecessor) {
    stateStatistics = predecessor.stateStatistics;
    coldStatistics = predecessor.coldStatistics;
    heldSummary = predecessor.heldSummary;
    recentBytes = predecessor.recentBytes;
    recentNanos = predecessor.recentNanos;
    bytesPerNano = predecessor.bytesPerNano;
    Arrays.fill(recordCountByKeyGroup, 0);
  }

  void setStateStatistics(StateStatistics statistics) {
    stateStatistics = statistics;
  }

  /** Returns the number of the key group's records since the previous call. */
  long takeRecordCount(int keyGroup) {
    int count = recordCountByKeyGroup[keyGroup];
    recordCountByKeyGroup[keyGroup] = 0;
    return Integer.toUnsignedLong(count);
  }

  /** Accounts for the processed records in {@code batch[start, end)}. */
  void addRecords(byte[] batch, int start, int end, long elapsedNanos) {
    boolean isSampling = keySamples.size() < KEY_SAMPLE_CAPACITY;
    int count = 0;
    for (int position = start;
        position < end;
        position += RecordLayout.getRecordSize(batch, position)) {
      count++;
      recordCountByKeyGroup[RecordLayout.getKeyGroup(batch, position)]++;
      if (isSampling && --recordsUntilSample <= 0) {
        recordsUntilSample = keySamples.size() < DENSE_SAMPLE_COUNT ? 1 : KEY_SAMPLE_STRIDE;
        isSampling = keySamples.offer(KeySample.readSample(batch, position));
      }
    }
    recordCount.addAndGet(count);
    inputBytes.addAndGet(end - start);
    processingNanos.addAndGet(elapsedNanos);
    double decay = Math.min(1, CAPACITY_WINDOW_NANOS / recentNanos);
    recentBytes = recentBytes * decay + (end - start);
    recentNanos = recentNanos * decay + (double) elapsedNanos;
    bytesPerNano = recentBytes / recentNanos;
  }
}
