package io.keyflow.worker.shuffle;

import io.keyflow.operators.record.RecordLayout;
import io.keyflow.protocol.id.CheckpointId;
import java.util.Arrays;
import java.util.List;

/**
 * Merges the inputs of one hop of one stage and splits their records by key group. It forwards a
 * barrier once all inputs have delivered it, and the merged progress of the inputs.
 *
 * <p>A record passes one router on its sender, one on its owner and, in the two-hop exchange, one
 * on a relay. So all topologies have the same barrier, credit and watermark semantics, and a keyed
 * task has a single, aligned input.
 *
 * <p>Thread ownership: the exchange thread.
 */
final class Router {
  private static final int BUSY_TRANSFER_BYTES = 4 * BatchPool.FULL_BATCH_BYTES;

  private final ChannelReader[] inputs;
  private final ChannelWriter[] outputs;
  private final List<ChannelWriter> localOutputs;
  private final short[] outputIndexByKeyGroup;
  private final CreditWindow window;
  private final BarrierAligner aligner;
  private final Progress[] inputProgress;
  private boolean hasProgressChanged;
  private int firstInputIndex;

  // Results of the current call of transferElements.
  private long transferredBytes;
  private boolean isStalled;
  private boolean mayHaveResumedInputs;

  /**
   * Creates a router.
   *
   * @param localOutputs those outputs to another router, which are flushed after every transfer
   */
  Router(
      List<ChannelReader> inputs,
      List<ChannelWriter> outputs,
      List<ChannelWriter> localOutputs,
      short[] outputIndexByKeyGroup,
      CreditWindow window) {
    this.inputs = inputs.toArray(ChannelReader[]::new);
    this.outputs = outputs.toArray(ChannelWriter[]::new);
    this.outputIndexByKeyGroup = outputIndexByKeyGroup;
    this.localOutputs = localOutputs;
    this.window = window;
    this.aligner = new BarrierAligner(inputs.size());
    this.inputProgress = new Progress[inputs.size()];
    Arrays.fill(inputProgress, Progress.INITIAL);
  }

  /** Moves elements until every input is empty, blocked at a barrier or waiting for credit. */
  void transferElements(long nowNanos) {
    transferredBytes = 0;
    do {
      isStalled = false;
      mayHaveResumedInputs = false;
      for (int i = 0; i < inputs.length; i++) {
        drainInput((firstInputIndex + i) % inputs.length);
      }
    } while (mayHaveResumedInputs);
    forwardProgress();
    localOutputs.forEach(ChannelWriter::flush);
    if (transferredBytes > 0) {
      // The first input gets scarce credit, so each takes its turn.
      firstInputIndex = (firstInputIndex + 1) % inputs.length;
    }
    window.recordTransfer(nowNanos, transferredBytes, isStalled);
    updateFlowControl(nowNanos);
  }

  boolean isAligning() {
    return aligner.isAligning();
  }

  /** Returns whether the latest transfer ran out of credit or moved several full batches. */
  boolean isBusy() {
    return isStalled || transferredBytes >= BUSY_TRANSFER_BYTES;
  }

  private void updateFlowControl(long nowNanos) {
    PauseRequest pauseRequest = PauseRequest.NONE;
    boolean areOffsetsRequested = false;
    for (ChannelWriter output : outputs) {
      pauseRequest = pauseRequest.mergeWith(output.getPauseRequest());
      areOffsetsRequested |= output.areOffsetsRequested();
    }
    window.divideAmong(inputs, nowNanos);
    for (ChannelReader input : inputs) {
      input.setPauseRequest(pauseRequest);
      input.setOffsetsRequested(areOffsetsRequested);
    }
  }

  void abortCheckpointsUpTo(long checkpointId) {
    aligner.endAlignmentsUpTo(new CheckpointId(checkpointId));
  }

  private void drainInput(int inputIndex) {
    ChannelReader input = inputs[inputIndex];
    while (!aligner.isBlocked(inputIndex)) {
      StreamElement element = input.peekElement();
      if (element == null) {
        return;
      }
      switch (element) {
        case RecordBatch batch -> {
          int start = input.getPosition();
          int end = routeRecords(batch.getArray(), start, batch.getSizeBytes());
          if (end > start) {
            transferredBytes += end - start;
            input.consumeUpTo(end);
          }
          if (end < batch.getSizeBytes()) {
            isStalled = true;
            return;
          }
        }
        case Barrier barrier -> {
          input.consumeElement();
          alignBarrier(inputIndex, barrier);
        }
        case Progress progress -> {
          input.consumeElement();
          inputProgress[inputIndex] = progress;
          hasProgressChanged = true;
        }
      }
    }
  }

  /** Returns the index of the first record whose output has no credit, or {@code end}. */
  private int routeRecords(byte[] records, int start, int end) {
    int position = start;
    while (position < end) {
      ChannelWriter output =
          outputs[outputIndexByKeyGroup[RecordLayout.getKeyGroup(records, position)]];
      if (!output.hasCredit()) {
        // The receiver returns credit only for what it has received.
        output.flush();
        break;
      }
      int recordSize = RecordLayout.getRecordSize(records, position);
      output.getBuffer().writeBytes(records, position, recordSize);
      output.flushIfFull();
      position += recordSize;
    }
    return position;
  }

  private void alignBarrier(int inputIndex, Barrier barrier) {
    mayHaveResumedInputs = true;
    Barrier aligned = aligner.addBarrier(inputIndex, barrier);
    if (aligned != null) {
      forwardProgress();
      for (ChannelWriter output : outputs) {
        output.writeBarrier(aligned);
      }
    }
  }

  private void forwardProgress() {
    if (!hasProgressChanged) {
      return;
    }
    hasProgressChanged = false;
    Progress merged = inputProgress[0];
    for (Progress progress : inputProgress) {
      merged = merged.mergeWith(progress);
    }
    for (ChannelWriter output : outputs) {
      output.writeProgress(merged);
    }
  }
}
