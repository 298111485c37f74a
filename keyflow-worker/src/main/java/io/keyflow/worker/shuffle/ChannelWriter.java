package io.keyflow.worker.shuffle;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.operators.record.RecordLayout;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel. It collects records into batches and never blocks: the caller
 * checks {@link #hasCredit} before each unit of work, so a queue exceeds its credit by one unit at
 * most (B3).
 *
 * <p>Thread ownership: the writer's thread.
 */
public final class ChannelWriter {
  /** The limit of what can be written between two flushes. */
  public static final int MAX_BUFFER_BYTES = 128 << 20;

  private static final int INITIAL_BUFFER_BYTES = 128;

  /** A larger open batch is sent in several parts, each of which fits a frame. */
  private static final int MAX_UNDIVIDED_BYTES = 1 << 20;

  /** The least advance of {@link Progress#readUpToNanos} that is sent along with a batch. */
  private static final long TIME_STEP_WITH_BATCH_NANOS = 10_000_000;

  /** The least advance that is sent by itself, to another thread and to another worker. */
  static final long LOCAL_TIME_STEP_NANOS = 50_000_000;

  static final long REMOTE_TIME_STEP_NANOS = 200_000_000;

  /**
   * The least advance that does not wait for a paced flush. A recovery ends with such an advance,
   * and a job that keeps up with its input has none.
   */
  private static final long URGENT_TIME_STEP_NANOS = 400_000_000;

  private final Channel channel;
  private final long timeStepNanos;
  private final BatchPool pool;
  private ByteWriter buffer = createBuffer();
  private Consumer<RecordBatch> batchObserver = _ -> {};
  private @Nullable Rounds rounds;
  private long flushedBytes;
  private Progress progress = Progress.INITIAL;
  private Progress sentProgress = Progress.INITIAL;
  private boolean isProgressPending;
  private boolean isProgressUrgent;
  private boolean areOffsetsUnsent;

  ChannelWriter(Channel channel, BatchPool pool) {
    this(channel, pool, LOCAL_TIME_STEP_NANOS);
  }

  ChannelWriter(Channel channel, BatchPool pool, long timeStepNanos) {
    this.timeStepNanos = timeStepNanos;
    this.channel = channel;
    this.pool = pool;
  }

  /** Returns the schedule at whose starts a source should write, or null if any time is as good. */
  public @Nullable Rounds getRounds() {
    return rounds;
  }

  void setRounds(@Nullable Rounds newRounds) {
    rounds = newRounds;
  }

  public long getWrittenBytes() {
    return flushedBytes + buffer.getPosition();
  }

  /** Returns whether more records may be written. If not, new credit wakes up the writer. */
  public boolean hasCredit() {
    return channel.hasCreditAfter(getWrittenBytes());
  }

  /** Returns the reader's latest {@link ChannelReader#setPauseRequest}. */
  public PauseRequest getPauseRequest() {
    return channel.getPauseRequest();
  }

  /** Returns the reader's latest {@link ChannelReader#setOffsetsRequested}. */
  public boolean areOffsetsRequested() {
    return channel.areOffsetsRequested();
  }

  /** Returns the open batch, to which the caller appends whole records. Valid until a flush. */
  public ByteWriter getBuffer() {
    return buffer;
  }

  /**
   * Continues with a copy of the first {@code keptBytes} of the open batch, because another thread
   * may still append to its buffer.
   */
  public void replaceBuffer(int keptBytes) {
    byte[] previous = buffer.getArray();
    buffer = createBuffer();
    buffer.writeBytes(previous, 0, keptBytes);
  }

  /** Sets a callback that sees each batch before it is sent, and must not retain it. */
  public void setBatchObserver(Consumer<RecordBatch> observer) {
    batchObserver = observer;
  }

  /** Sends a batch of whole records, which {@code filler} writes to the start of an array. */
  public void writeBatch(int sizeBytes, Consumer<byte[]> filler) {
    flush();
    RecordBatch batch = pool.allocateBatch(sizeBytes);
    filler.accept(batch.getArray());
    sendElement(batch);
    channel.wakeUpReader();
  }

  /** Sends the open batch if it is full. */
  public void flushIfFull() {
    if (buffer.getPosition() >= BatchPool.FULL_BATCH_BYTES) {
      flush();
    }
  }

  /** Sends the open batch, and the latest progress if there is credit for it. */
  public void flush() {
    if (hasPendingElements() || hasPendingOffsets()) {
      sendPendingElements();
      channel.wakeUpReader();
    }
  }

  /** Sends a barrier after everything written so far. It needs no credit. */
  public void writeBarrier(Barrier barrier) {
    sendPendingElements();
    sendElement(barrier);
    channel.wakeUpReader();
  }

  /** Sends a marker at once, and a watermark or a later time with the next flush. */
  public void writeProgress(Progress newProgress) {
    boolean isMarker =
        newProgress.isCaughtUp() != progress.isCaughtUp()
            || newProgress.awaitsCalls() != progress.awaitsCalls()
            || newProgress.isReplayed() != progress.isReplayed()
            || newProgress.unfilledIndexes() != progress.unfilledIndexes();
    isProgressPending =
        isMarker
            || !newProgress.eventTime().equals(sentProgress.eventTime())
            || newProgress.differsInTimeBy(sentProgress, timeStepNanos);
    isProgressUrgent = newProgress.differsInTimeBy(sentProgress, URGENT_TIME_STEP_NANOS);
    areOffsetsUnsent =
        newProgress.offsets().isKnown()
            && (areOffsetsUnsent || !newProgress.offsets().equals(progress.offsets()));
    progress = newProgress;
    if (isMarker) {
      sendPendingElements();
      channel.wakeUpReader();
    }
  }

  /** Returns a writer for another thread, whose records wait for {@link #appendStagedRecords}. */
  public ChannelWriter createStagedWriter() {
    return new ChannelWriter(new Channel(() -> {}, () -> {}), pool);
  }

  public void appendStagedRecords(ChannelWriter staged) {
    flush();
    staged.flush();
    StreamElement batch;
    while ((batch = staged.channel.pollElement()) != null) {
      sendElement(batch);
      channel.wakeUpReader();
    }
  }

  /** Returns whether {@link #flush} would send anything but offsets. */
  boolean hasPendingElements() {
    return buffer.getPosition() > 0 || (isProgressPending && hasCredit());
  }

  boolean hasPendingOffsets() {
    return areOffsetsUnsent && channel.areOffsetsRequested() && hasCredit();
  }

  /** Returns whether {@link #flush} would send a time for which a recovery may be waiting. */
  boolean hasUrgentProgress() {
    return isProgressUrgent && hasCredit();
  }

  private static ByteWriter createBuffer() {
    return new ByteWriter(INITIAL_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  private void sendOpenBatchInParts() {
    byte[] records = buffer.getArray();
    for (int start = 0, end = 0; start < buffer.getPosition(); start = end) {
      while (end < buffer.getPosition() && end - start < BatchPool.FULL_BATCH_BYTES) {
        end += RecordLayout.getRecordSize(records, end);
      }
      RecordBatch batch = pool.allocateBatch(end - start);
      System.arraycopy(records, start, batch.getArray(), 0, end - start);
      sendElement(batch);
    }
    buffer = createBuffer();
  }

  private void sendPendingElements() {
    if (buffer.getPosition() > MAX_UNDIVIDED_BYTES) {
      sendOpenBatchInParts();
    }
    if (buffer.getPosition() > 0) {
      sendElement(takeOpenBatch());
      isProgressPending |= progress.differsInTimeBy(sentProgress, TIME_STEP_WITH_BATCH_NANOS);
    }
    boolean areOffsetsRequested = channel.areOffsetsRequested();
    if (isProgressPending || (areOffsetsUnsent && areOffsetsRequested)) {
      isProgressPending = false;
      isProgressUrgent = false;
      sentProgress = progress;
      // A task without splits is not woken for a request, and its offsets cost nothing.
      areOffsetsUnsent = !areOffsetsRequested && progress.offsets().getSizeBytes() > 0;
      sendElement(areOffsetsUnsent ? progress.withOffsets(InputOffsets.UNKNOWN) : progress);
    }
  }

  /** Hands over the buffer itself if the batch is large, and otherwise a copy of a fitting size. */
  private RecordBatch takeOpenBatch() {
    int sizeBytes = buffer.getPosition();
    int capacity = buffer.getArray().length;
    if (2 * sizeBytes >= Math.max(capacity, BatchPool.MAX_POOLED_BYTES)) {
      var batch = new RecordBatch(buffer);
      buffer = pool.allocateBuffer(BatchPool.MAX_POOLED_BYTES);
      return batch;
    }
    RecordBatch batch = pool.allocateBatch(sizeBytes);
    System.arraycopy(buffer.getArray(), 0, batch.getArray(), 0, sizeBytes);
    buffer.reset();
    if (capacity > BatchPool.MAX_POOLED_BYTES) {
      buffer = createBuffer(); // It grew for an event that was rejected.
    }
    return batch;
  }

  private void sendElement(StreamElement element) {
    if (element instanceof RecordBatch batch) {
      batchObserver.accept(batch);
    }
    flushedBytes += element.getSizeBytes();
    channel.addElement(element);
  }
}
