package io.keyflow.operators.held;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.operators.call.CallTimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The header of a held key: its failure, and the range of its held events. Changes take effect when
 * the caller stores {@link #toBytes}.
 */
public final class HeldKey {
  /** How the latest call failed. Checkpoints store these names. */
  enum FailureKind {
    EXCEPTION,
    TIMEOUT,
    ABANDONED_CALL;

    static FailureKind of(Throwable failure) {
      if (failure instanceof CallTimeoutException timeout) {
        return timeout.isAbandoned() ? ABANDONED_CALL : TIMEOUT;
      }
      return EXCEPTION;
    }
  }

  /** A {@link #retryJobMillis}: an operator has asked for a retry. */
  static final long RETRY_NOW = Long.MIN_VALUE;

  /** A {@link #retryJobMillis}: the whole delay, which may be infinite, remains. */
  static final long UNSCHEDULED = Long.MAX_VALUE;

  private static final int FORMAT_VERSION = 3;
  private static final int MAX_FIXED_SIZE_BYTES = 128;
  private static final int MAX_CAUSE_LENGTH = 500;
  private static final int MAX_CAUSE_DEPTH = 16;

  /** Of the latest failure, also after its item has been resolved. */
  public String cause = "";

  /** Names the item that failed last. Empty if the key {@link #isDeferred}. */
  String id = "";

  FailureKind failureKind = FailureKind.EXCEPTION;

  /** The job that failed last. */
  String jobFingerprint = "";

  long firstFailureMillis;

  /** Of the failed item; 0 if no item has failed since the previous one was resolved. */
  int failureCount;

  /** Null if the failed item is the first event, or if there is none. */
  HeldItem.@Nullable Timer failedTimer;

  /** An operator has rejected the failed item. */
  boolean isFailedItemRejected;

  /** Events below this sequence number, and timers before the next, are rejected if they fail. */
  long rejectionEndSequence = -1;

  long firstSequence;
  long nextSequence;

  /** The greatest watermark at which the key's future output is not late for the next stage. */
  long watermarkLimit;

  /** The wall-clock time up to which the stage had all its input when the key failed, or 0. */
  long readUpToMillis;

  /** The source time of the latest item that has been tried, up to which the key may expire. */
  long sourceTime;

  /** The job time at which the failed item is retried, by whichever worker owns the key (S2). */
  long retryJobMillis = UNSCHEDULED;

  /**
   * Returns whether the key is held without a failure: by a {@code mapAsync} stage, or by a
   * fallback of release 0.2.1.
   */
  public boolean isDeferred() {
    return id.isEmpty();
  }

  long getEventCount() {
    return nextSequence - firstSequence;
  }

  void clearFailedItem() {
    failureCount = 0;
    failedTimer = null;
    isFailedItemRejected = false;
  }

  byte[] toBytes() {
    var output = new ByteWriter(MAX_FIXED_SIZE_BYTES + cause.length() + jobFingerprint.length());
    output.writeByte(FORMAT_VERSION);
    output.writeString(cause);
    output.writeString(id);
    output.writeString(failureKind.name());
    output.writeString(jobFingerprint);
    output.writeLong(firstFailureMillis);
    output.writeInt(failureCount);
    output.writeBoolean(failedTimer != null);
    if (failedTimer != null) {
      failedTimer.writeIdentity(output);
    }
    output.writeBoolean(isFailedItemRejected);
    output.writeLong(rejectionEndSequence);
    output.writeLong(firstSequence);
    output.writeLong(nextSequence);
    output.writeLong(watermarkLimit);
    output.writeLong(readUpToMillis);
    output.writeLong(sourceTime);
    output.writeLong(retryJobMillis);
    output.writeBoolean(false); // Unused since release 0.3.0.
    return output.toByteArray();
  }

  public static HeldKey fromBytes(byte[] bytes) {
    var input = new ByteReader(bytes);
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new DecodeException(
          "A held key has format version %d, expected 1 to %d".formatted(version, FORMAT_VERSION));
    }
    var header = new HeldKey();
    header.cause = input.readString();
    header.id = input.readString();
    header.failureKind = FailureKind.valueOf(input.readString());
    header.jobFingerprint = input.readString();
    header.firstFailureMillis = input.readLong();
    header.failureCount = input.readInt();
    header.failedTimer = input.readBoolean() ? HeldItem.Timer.readFrom(input) : null;
    header.isFailedItemRejected = input.readBoolean();
    header.rejectionEndSequence = input.readLong();
    header.firstSequence = input.readLong();
    header.nextSequence = input.readLong();
    header.watermarkLimit = input.readLong();
    header.readUpToMillis = input.readLong();
    header.sourceTime = input.readLong();
    header.retryJobMillis = version == 1 ? UNSCHEDULED : input.readLong();

    return header;
  }

  /** Returns a short, valid Unicode text that names a failure and its root cause. */
  public static String describeFailure(Throwable failure) {
    String text;
    try {
      Throwable root = failure;
      for (int depth = 0; depth < MAX_CAUSE_DEPTH && root.getCause() != null; depth++) {
        root = root.getCause();
      }
      text = failure instanceof CallTimeoutException ? "" + failure.getMessage() : "" + failure;
      text += root.equals(failure) || text.contains("" + root) ? "" : "; caused by " + root;
    } catch (RuntimeException | StackOverflowError _) {
      text = failure.getClass().getName(); // The exception's own methods are the job's code.
    }
    return new String(
        text.substring(0, Math.min(text.length(), MAX_CAUSE_LENGTH)).getBytes(UTF_8), UTF_8);
  }
}
