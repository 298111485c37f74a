package io.keyflow.worker.shuffle;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An ordered queue within one worker and one epoch, with credit flowing in the other direction. A
 * {@link PeerLink} joins two of them into a channel between workers.
 *
 * <p>Credit is a limit on the total bytes written since the start of the epoch. Being absolute, an
 * update can be delayed, merged with the next one, or lower than the previous one.
 *
 * <p>Thread ownership: one writer thread and one reader thread.
 */
final class Channel {
  private final Queue<StreamElement> elements = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Runnable wakeUpReader;
  private final Runnable wakeUpWriter;
  private volatile long creditLimit;
  private volatile boolean isWriterWaiting;
  private volatile PauseRequest pauseRequest = PauseRequest.NONE;
  private volatile boolean areOffsetsRequested;

  Channel(Runnable wakeUpReader, Runnable wakeUpWriter) {
    this.wakeUpReader = wakeUpReader;
    this.wakeUpWriter = wakeUpWriter;
  }

  void addElement(StreamElement element) {
    queuedBytes.addAndGet(element.getSizeBytes());
    elements.add(element);
  }

  /** Call it after the last of several elements, because the reader may preempt the writer. */
  void wakeUpReader() {
    wakeUpReader.run();
  }

  @Nullable StreamElement pollElement() {
    StreamElement element = elements.poll();
    if (element != null) {
      queuedBytes.addAndGet(-element.getSizeBytes());
    }
    return element;
  }

  /** Any thread may call this. */
  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Returns a view of the queue, for the reader's thread. */
  Stream<StreamElement> streamElements() {
    return elements.stream();
  }

  boolean hasElements() {
    return !elements.isEmpty();
  }

  /** Returns whether the writer may continue. If not, the next change of credit wakes it up. */
  boolean hasCreditAfter(long writtenBytes) {
    if (writtenBytes < creditLimit) {
      return true;
    }
    isWriterWaiting = true;
    // The reader may have raised the limit before it could see the flag.
    return writtenBytes < creditLimit;
  }

  PauseRequest getPauseRequest() {
    return pauseRequest;
  }

  void setPauseRequest(PauseRequest request) {
    if (request != pauseRequest) {
      pauseRequest = request;
      wakeUpWriter.run();
    }
  }

  boolean areOffsetsRequested() {
    return areOffsetsRequested;
  }

  void setOffsetsRequested(boolean isRequested) {
    if (isRequested != areOffsetsRequested) {
      areOffsetsRequested = isRequested;
      wakeUpWriter.run();
    }
  }

  long getCreditLimit() {
    return creditLimit;
  }

  void setCreditLimit(long limit) {
    creditLimit = limit;
    if (isWriterWaiting) {
      isWriterWaiting = false;
      wakeUpWriter.run();
    }
  }
}
