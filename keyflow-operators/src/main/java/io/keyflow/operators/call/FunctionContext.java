package io.keyflow.operators.call;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.OutputTag;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.SideOutput;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.ListState;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.record.InputMatcher;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.state.store.KeyTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyedContext} of one operator: the store's current transaction, the metadata of the
 * current record or timer, and the operator's times.
 *
 * <p>Thread ownership: the keyed task.
 */
public final class FunctionContext<O> implements StageContext<O> {
  private final boolean retriesFailures;
  private final StateSlots slots;
  private final List<String> inputNames;
  private final List<byte[]> inputSchemas;
  private final KeyTransaction transaction;
  private final OperatorOutput<O> output;
  private final CallGuard guard;
  private final CurrentEvent event;
  private final RecordMetadata metadata;
  private final ByteWriter keyScratch = new ByteWriter();
  private final long[] minRegisteredTimestamps = new long[2];
  private long watermark = Long.MIN_VALUE;
  private long processingTime;
  private boolean hasOutput;
  private boolean hasDueTimer;
  private boolean hasCombinedTimers;
  private boolean isRepetition;
  private final Set<String> consumedTags;
  private long inputEndMillis = EventTime.FINAL_WATERMARK;

  /** Null unless the call in progress is that of a timer after the end of bounded input. */
  private TimerChainLimit.@Nullable Link chainLink;

  FunctionContext(
      StageNode<O> stage,
      StateSlots slots,
      InputMatcher inputs,
      KeyTransaction transaction,
      OperatorOutput<O> output,
      CallGuard guard,
      CurrentEvent event,
      RecordMetadata metadata) {
    this.consumedTags = SideOutput.listConsumedTags(stage.outputs());
    this.retriesFailures = !stage.failurePolicy().rejectsAfter(1);
    this.slots = slots;
    this.inputNames = inputs.getInputNames();
    this.inputSchemas = inputs.encodeSchemas();
    this.transaction = transaction;
    this.output = output;
    this.guard = guard;
    this.event = event;
    this.metadata = metadata;
  }

  /** Returns the number under which checkpoints store the timers of {@code domain}. */
  public static int getDomainId(TimeDomain domain) {
    return domain == TimeDomain.EVENT_TIME ? 0 : 1;
  }

  public static TimeDomain getDomain(int domainId) {
    return domainId == 0 ? TimeDomain.EVENT_TIME : TimeDomain.PROCESSING_TIME;
  }

  @Override
  public String getKey() {
    return transaction.getKey();
  }

  @Override
  public <T> ValueState<T> get(ValueStateDescriptor<T> descriptor) {
    return new WritableStates.ValueWriter<>(
        transaction, event, slots.getSlot(descriptor), descriptor);
  }

  @Override
  public <T> ListState<T> get(ListStateDescriptor<T> descriptor) {
    return new WritableStates.ListWriter<>(
        transaction, event, slots.getSlot(descriptor), descriptor);
  }

  @Override
  public <K, V> MapState<K, V> get(MapStateDescriptor<K, V> descriptor) {
    return new WritableStates.MapWriter<>(
        transaction, slots.getSlot(descriptor), descriptor, keyScratch);
  }

  @Override
  public <K, V> SortedMapState<K, V> get(SortedMapStateDescriptor<K, V> descriptor) {
    return new WritableStates.SortedMapWriter<>(
        transaction, slots.getSlot(descriptor), descriptor, keyScratch);
  }

  @Override
  public void emit(O value) {
    beginOutput();
    output.emit(requireNonNull(value, "output must not be null"), metadata);
  }

  @Override
  public <X> void output(OutputTag<X> tag, X value) {
    outputWithTimestamp(tag, value, getTimestamp());
  }

  @Override
  @SuppressWarnings("unchecked") // The edges of a stage with a side output take both kinds.
  public <X> void outputWithTimestamp(OutputTag<X> tag, X value, long timestamp) {
    requireNonNull(value, "value must not be null");
    if (consumedTags.contains(tag.getName())) {
      emitWithTimestamp((O) new SideOutput(tag.getName(), value), timestamp);
    }
  }

  @Override
  public void emitWithTimestamp(O value, long timestamp) {
    var outputMetadata = new RecordMetadata();
    outputMetadata.set(
        timestamp, metadata.getSourceTimestamp(), metadata.getSplit(), metadata.getSourceOffset());
    beginOutput();
    output.emit(value, outputMetadata);
  }

  @Override
  public @Nullable String findSourceName() {
    RecordOrigin origin = output.findOrigin(metadata.getSplit());
    return origin == null ? null : origin.source();
  }

  @Override
  public boolean mayCombineTimers() {
    hasCombinedTimers = retriesFailures && !isRepetition && !transaction.isKeyHeld();
    return hasCombinedTimers;
  }

  /** Ends a timer's call. Returns whether it must be repeated without combining timers. */
  public boolean finishTimerCall(boolean hasThrown) {
    isRepetition = hasThrown && hasCombinedTimers;
    hasCombinedTimers = false;
    return isRepetition;
  }

  @Override
  public boolean isReplayed() {
    return ResubmittedOffsets.hasMark(metadata.getSourceOffset());
  }

  @Override
  public void rejectEvent(String cause) {
    // A second record would make a resubmission apply the event twice.
    if (!event.isRejected()) {
      beginOutput();
      output.rejectEvent(
          getKey(),
          event.rejectEvent(inputSchemas.get(metadata.getInputIndex()), inputNames),
          cause,
          metadata);
    }
  }

  @Override
  public long getTimestamp() {
    return metadata.getTimestamp();
  }

  @Override
  public long getWatermark() {
    return watermark;
  }

  @Override
  public long getProcessingTime() {
    return processingTime;
  }

  @Override
  public void registerTimer(TimeDomain domain, long timestamp) {
    if (chainLink != null && chainLink.isLast() && domain == TimeDomain.EVENT_TIME) {
      beginOutput();
      output.rejectTimer(getKey(), domain, timestamp, TimerChainLimit.REJECTION_CAUSE);
      return;
    }
    int domainId = getDomainId(domain);
    transaction.registerTimer(domainId, timestamp);
    minRegisteredTimestamps[domainId] = Math.min(minRegisteredTimestamps[domainId], timestamp);
    hasDueTimer |= timestamp <= (domain == TimeDomain.EVENT_TIME ? watermark : processingTime);
    if (chainLink != null && domain == TimeDomain.EVENT_TIME) {
      chainLink.addSuccessor(timestamp);
    }
  }

  @Override
  public void deleteTimer(TimeDomain domain, long timestamp) {
    transaction.deleteTimer(getDomainId(domain), timestamp);
    if (chainLink != null && domain == TimeDomain.EVENT_TIME) {
      chainLink.deleteTimer(timestamp);
    }
  }

  /** Returns whether a timer that may be due has been registered since the previous call. */
  public boolean takeDueTimerFlag() {
    if (!hasDueTimer) {
      return false;
    }
    hasDueTimer = false;
    return true;
  }

  void emitIndexUpdate(int edgePosition, IndexNode.Update update) {
    beginOutput();
    output.emitIndexUpdate(edgePosition, update, metadata);
  }

  void resetMinRegisteredTimestamps() {
    Arrays.fill(minRegisteredTimestamps, Long.MAX_VALUE);
  }

  /** Returns the earliest timer registered since the reset, or {@code Long.MAX_VALUE}. */
  long getMinRegisteredTimestamp(TimeDomain domain) {
    return minRegisteredTimestamps[getDomainId(domain)];
  }

  public void setWatermark(long watermark) {
    this.watermark = watermark;
  }

  /** Sets the greatest event time of the input, which counts only at the final watermark. */
  public void setInputEnd(long inputEndMillis) {
    this.inputEndMillis = inputEndMillis;
  }

  long getInputEnd() {
    return inputEndMillis;
  }

  void setChainLink(TimerChainLimit.@Nullable Link chainLink) {
    this.chainLink = chainLink;
  }

  public void setProcessingTime(long processingTime) {
    this.processingTime = processingTime;
  }

  /** Returns whether there has been any output since the previous call. */
  boolean takeOutputFlag() {
    if (!hasOutput) {
      return false;
    }
    hasOutput = false;
    return true;
  }

  private void beginOutput() {
    if (!hasOutput) {
      output.beginOutput();
      hasOutput = true;
    }
    guard.checkActive(); // Comes last, so that an abandoned call has only its own buffers.
  }
}
