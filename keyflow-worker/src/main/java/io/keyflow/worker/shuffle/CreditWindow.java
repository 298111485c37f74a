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

  /** Returns the window of each of {@code inputCount} inputs. */
  int getWindowBytes(int inputCount) {
    return config.computeWindowBytes(
        Math.min(outputBytesPerNano, taskBytesPerNano.getAsDouble()), inputCount);
  }
}
