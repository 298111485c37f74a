package io.keyflow.operators.held;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.StageOperator;
import io.keyflow.operators.async.AsyncCall;
import io.keyflow.operators.call.FunctionCaller;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.KeyedStore;
import org.jspecify.annotations.Nullable;

/**
 * Applies, rejects or describes one held item. {@link HeldKeys} selects it, and updates its key
 * afterwards.
 *
 * <p>Thread ownership: the keyed task.
 */
record HeldItemRunner<O>(
    StageNode<O> stage,
    StageOperator<O> operator,
    KeyedStore store,
    HeldKeyStorage storage,
    HeldEventConverter<O> converter,
    PendingEvents<O> pending) {
  /** Returns the failure of the call, if any. */
  @Nullable Throwable callFunction(
      GroupedKey key, HeldKey header, HeldItem item, HeldItem.Clocks clocks) {
    FunctionCaller<O> caller = operator.getCaller();
    caller.getContext().setWatermark(clocks.watermark());
    if (header.failureCount > 0) {
      caller.getGuard().markNextCallAsRetry();
    }
    return switch (item) {
      case HeldItem.Timer(TimeDomain domain, long timestamp) -> {
        store.beginHeldTransaction(key, header.sourceTime);
        caller.getTransaction().deleteTimer(FunctionContext.getDomainId(domain), timestamp);
        // The timer may have become due at any time since the failure.
        yield caller.fireTimer(
            domain, timestamp, Math.max(header.sourceTime, operator.getJobTimeMillis()));
      }
      case HeldItem.Event event when pending.isStageAsync() -> {
        AsyncCall<O> finished = requireNonNull(pending.getCalls().findFinishedCall(key));
        O result = finished.getResult();
        if (result == null) {
          yield finished.getFailure();
        }
        converter.setMetadata(event, caller.getMetadata());
        yield caller.emitResult(result);
      }
      case HeldItem.Event event -> {
        header.sourceTime = clocks.sourceTime();
        converter.setMetadata(event, caller.getMetadata());
        byte[] payload;
        int inputIndex;
        try {
          inputIndex = converter.findInputIndex(event);
          payload = event.convertPayload(converter.getInputSchemas().get(inputIndex));
        } catch (RuntimeException e) {
          yield e;
        }
        store.beginHeldTransaction(key, header.sourceTime);
        caller.getMetadata().setInputIndex(inputIndex);
        yield caller.processEvent(inputIndex, payload, 0, payload.length);
      }
    };
  }

  /** Emits a rejected record for {@code item}. A timer is also deleted. */
  void writeRejection(GroupedKey key, HeldKey header, HeldItem item) {
    OperatorOutput<O> output = operator.getCaller().getOutput();
    output.beginOutput();
    switch (item) {
      case HeldItem.Event event -> {
        var metadata = new RecordMetadata();
        converter.setMetadata(event, metadata);
        output.rejectEvent(
            key.text(),
            new RejectedEvent(
                converter.renderEvent(header, event),
                event.payload(),
                event.schema(),
                event.inputNames()),
            header.cause,
            metadata);
      }
      case HeldItem.Timer timer -> {
        storage.deleteTimer(key, timer);
        if (stage.timerFunction() instanceof TimerChain
            && !TimerChain.isMarker(timer.timestamp())) {
          storage.registerMarker(key, timer);
        }
        operator.getTimerLoops().removeKey(key.text());
        output.rejectTimer(key.text(), timer.domain(), timer.timestamp(), header.cause);
      }
    }
    output.commitOutput();
  }

  HeldEventDescription describeFailedItem(GroupedKey key) {
    HeldKey header = storage.readHeader(key);
    HeldItem.Timer timer = header.failedTimer;
    HeldItem.Event event = timer == null ? storage.readFirstEvent(key, header) : null;
    return new HeldEventDescription(
        header.id,
        stage.name(),
        key.text(),
        event == null ? null : event.origin(),
        event == null ? 0 : ResubmittedOffsets.removeMark(event.sourceOffset()),
        header.cause,
        timer == null
            ? new String(converter.renderEvent(header, requireNonNull(event)), UTF_8)
            : OperatorOutput.describeTimer(timer.domain(), timer.timestamp()),
        header.firstFailureMillis,
        header.failureCount,
        storage.countItems(key, header));
  }
}
