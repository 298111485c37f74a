package io.keyflow.worker.shuffle;

import java.util.function.DoubleSupplier;

/**
 * Sizes the input queues of one router by time, so that a barrier is not far behind even when the
 * receiver is slow. The rate is the lower of the local keyed tasks' capacity and the rate at which
 * the router's outputs accept records while they are short of credit.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class CreditWindow {

  /** The fraction of the queues that is divided evenly, so that a quiet input can start a burst. */
  private static final double EVEN_FRACTION = 0.25;

  private final ShuffleConfig config;
  private final DoubleSupplier taskBytesPerNano;
  private double outputBytesPerNano = Double.POSITIVE_INFINITY;
  private long periodStartNanos;
  private long transferredBytes;
  private long stalledNanos;
  private long lastTransferNanos;
  private boolean wasStalled;

  CreditWindow(ShuffleConfig config, DoubleSupplier taskBytesPerNano) {
    this.config = config;
    this.taskBytesPerNano = taskBytesPerNano;
  }

  /**
   * Records one pass of the router.
   *
   * @param isStalled whether it left records behind because an output had no credit
   */
  void recordTransfer(long nowNanos, long byteCount, boolean isStalled) {
    if (wasStalled) {
      stalledNanos += nowNanos - lastTransferNanos;
    }
    wasStalled = isStalled;
    lastTransferNanos = nowNanos;
    // A smaller window lowers the measured rate in turn, so only sustained backpressure may shrink
    // it.
    if (nowNanos - periodStartNanos >= 2 * config.bufferTime().toNanos()) {
      // A complete stop, as during a restore, says nothing about the rate after it.
      outputBytesPerNano =
          transferredBytes == 0
              ? Double.POSITIVE_INFINITY
              : (double) transferredBytes / stalledNanos;
      periodStartNanos = nowNanos;
      transferredBytes = 0;
      stalledNanos = 0;
    }
    transferredBytes += byteCount;
  }

  /** Returns the mean window of {@code inputCount} inputs. */
  int getWindowBytes(int inputCount) {
    return config.computeWindowBytes(
        Math.min(outputBytesPerNano, taskBytesPerNano.getAsDouble()), inputCount);
  }

  /**
   * Sets the windows of the router's inputs, mostly in proportion to their recent traffic. A busy
   * partition can then continue for as long as the others while a barrier or a receiver is late.
   */
  void divideAmong(ChannelReader[] inputs, long nowNanos) {
    int evenBytes = getWindowBytes(inputs.length);
    double dividedBytes = (1 - EVEN_FRACTION) * evenBytes * inputs.length;
    double totalWeight = 0;
    for (ChannelReader input : inputs) {
      dividedBytes -= input.getExcessBytes();
      totalWeight += evenBytes + input.getRecentBytes();
    }
    double bytesPerWeight = Math.max(0, dividedBytes) / totalWeight;
    for (ChannelReader input : inputs) {
      double shareBytes = bytesPerWeight * (double) (evenBytes + input.getRecentBytes());
      input.adaptWindow((int) (EVEN_FRACTION * evenBytes + shareBytes), nowNanos);
    }
  }
}
