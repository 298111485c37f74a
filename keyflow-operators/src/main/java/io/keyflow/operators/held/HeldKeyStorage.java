package io.keyflow.operators.held;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.function.TimerFunction;
import io.keyflow.api.graph.TimerChain;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.async.TimeMultiset;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.state.store.GroupedKey;
import io.keyflow.state.store.KeyedStore;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the headers, events and timers of a stage's held keys, and counts those keys by what later
 * stages wait for. It decides nothing about retries.
 *
 * <p>Thread ownership: the keyed task.
 */
final class HeldKeyStorage {
  private final KeyedStore store;
  private final List<byte[]> inputSchemas;
  private final TimeMultiset watermarkLimits = new TimeMultiset();
  private final HeldInputTimes inputTimes = new HeldInputTimes();
  private final TimerFunction<?> function;
  private final Set<GroupedKey> keysWithSteps = new HashSet<>();
  private int keyCount;
  private int deferredKeyCount;

  HeldKeyStorage(KeyedStore store, List<byte[]> inputSchemas, TimerFunction<?> function) {
    this.function = function;
    this.store = store;
    this.inputSchemas = inputSchemas;
  }

  int getKeyCount() {
    return keyCount;
  }

  int getDeferredKeyCount() {
    return deferredKeyCount;
  }

  boolean hasHeldSteps() {
    return !keysWithSteps.isEmpty();
  }

  long getWatermarkLimit() {
    return watermarkLimits.getMinimum();
  }

  HeldInputTimes getInputTimes() {
    return inputTimes;
  }

  long getSizeBytes() {
    return keyCount == 0 ? 0 : store.getHeldEntries().getSizeBytes();
  }

  /** Counts the stored keys again, and passes each one to {@code visitor}. */
  void scanKeys(BiConsumer<GroupedKey, HeldKey> visitor) {
    keyCount = 0;
    deferredKeyCount = 0;
    watermarkLimits.clear();
    inputTimes.clearKeys();
    keysWithSteps.clear();
    for (GroupedKey key : store.getHeldEntries().scanKeys()) {
      HeldKey header = readHeader(key);
      countKey(header);
      updateKeysWithSteps(key);
      visitor.accept(key, header);
    }
    inputTimes.removeUnusedTimes();
  }

  /** Counts a key that has become held. */
  void countKey(HeldKey header) {
    keyCount++;
    deferredKeyCount += header.isDeferred() ? 1 : 0;
    inputTimes.addKey(header.readUpToMillis);
    watermarkLimits.addTime(header.watermarkLimit);
  }

  /** Lets later stages advance to the arrival of {@code firstEvent} in a {@code mapAsync} stage. */
  void advanceLimits(GroupedKey key, HeldKey header, HeldItem.Event firstEvent) {
    long readUpToMillis =
        firstEvent.readUpToMillis() == 0 ? header.readUpToMillis : firstEvent.readUpToMillis();
    long watermark = firstEvent.clocks().watermark();
    if (readUpToMillis == header.readUpToMillis && watermark == header.watermarkLimit) {
      return;
    }
    inputTimes.replaceKeyTime(header.readUpToMillis, readUpToMillis);
    watermarkLimits.removeTime(header.watermarkLimit);
    watermarkLimits.addTime(watermark);
    header.readUpToMillis = readUpToMillis;
    header.watermarkLimit = watermark;
    writeHeader(key, header);
  }

  /**
   * Lowers the input time of every event and key of a {@code mapAsync} stage to {@code maxMillis}.
   */
  void limitInputTimes(long maxMillis) {
    for (GroupedKey key : store.getHeldEntries().scanKeys()) {
      HeldKey header = readHeader(key);
      for (long sequence = header.firstSequence; sequence < header.nextSequence; sequence++) {
        HeldItem.Event event = requireNonNull(readEvent(key, sequence));
        if (event.readUpToMillis() > maxMillis) {
          HeldItem.Event limited = event.withInputTimes(maxMillis, event.clocks().processingTime());
          store.getHeldEntries().writeEvent(key, sequence, limited.toBytes());
        }
      }
      if (header.readUpToMillis > maxMillis) {
        limitInputTime(header, maxMillis);
        writeHeader(key, header);
      }
    }
  }

  /** Lowers the input time of a counted key to {@code maxMillis}. The caller stores the header. */
  void limitInputTime(HeldKey header, long maxMillis) {
    if (header.readUpToMillis > maxMillis) {
      inputTimes.replaceKeyTime(header.readUpToMillis, maxMillis);
      header.readUpToMillis = maxMillis;
    }
  }

  /** Counts a key as deferred again, because its failed item has been resolved. */
  void resumeDeferral(HeldKey header) {
    deferredKeyCount += header.isDeferred() ? 0 : 1;
    header.id = "";
  }

  /** Must precede the change of a header that fails or is released. */
  void endDeferral(HeldKey header) {
    deferredKeyCount -= header.isDeferred() ? 1 : 0;
  }

  /** Releases a key that has no items. */
  void removeKey(GroupedKey key, HeldKey header) {
    store.getHeldEntries().deleteHeader(key);
    keysWithSteps.remove(key);
    keyCount--;
    endDeferral(header);
    watermarkLimits.removeTime(header.watermarkLimit);
    inputTimes.removeKey(header.readUpToMillis);
  }

  void writeHeader(GroupedKey key, HeldKey header) {
    store.getHeldEntries().writeHeader(key, header.toBytes());
    updateKeysWithSteps(key);
  }

  private void updateKeysWithSteps(GroupedKey key) {
    if (!(function instanceof TimerChain)) {
      return;
    }
    NavigableSet<Long> timers =
        store.getHeldEntries().getTimers(key, FunctionContext.getDomainId(TimeDomain.EVENT_TIME));
    if (!timers.isEmpty() && TimerChain.isStep(function, TimeDomain.EVENT_TIME, timers.first())) {
      keysWithSteps.add(key);
    } else {
      keysWithSteps.remove(key);
    }
  }

  void deleteFirstEvent(GroupedKey key, HeldKey header) {
    store.getHeldEntries().deleteEvent(key, header.firstSequence++);
  }

  long countItems(GroupedKey key, HeldKey header) {
    return header.getEventCount()
        + store.getHeldEntries().getTimers(key, 0).size()
        + store.getHeldEntries().getTimers(key, 1).size();
  }

  /** Passes every held event to {@code visitor}. */
  void visitEvents(BiConsumer<HeldKey, HeldItem.Event> visitor) {
    for (GroupedKey key : store.getHeldEntries().scanKeys()) {
      HeldKey header = readHeader(key);
      for (long sequence = header.firstSequence; sequence < header.nextSequence; sequence++) {
        visitor.accept(header, requireNonNull(readEvent(key, sequence)));
      }
    }
  }

  void storeItem(GroupedKey key, HeldKey header, HeldItem item) {
    switch (item) {
      case HeldItem.Event event ->
          store.getHeldEntries().writeEvent(key, header.nextSequence++, event.toBytes());
      case HeldItem.Timer timer -> {
        deleteTimer(key, timer);
        store
            .getHeldEntries()
            .writeTimer(key, FunctionContext.getDomainId(timer.domain()), timer.timestamp());
      }
    }
  }

  /** Deletes a timer, whether it is registered or held. */
  void deleteTimer(GroupedKey key, HeldItem.Timer timer) {
    store.beginHeldTransaction(key, Long.MIN_VALUE);
    store
        .getTransaction()
        .deleteTimer(FunctionContext.getDomainId(timer.domain()), timer.timestamp());
    store.getTransaction().commit(Long.MIN_VALUE);
  }

  /** Continues a {@link TimerChain} after its timer has been rejected. */
  void registerMarker(GroupedKey key, HeldItem.Timer rejected) {
    store.beginHeldTransaction(key, Long.MIN_VALUE);
    store
        .getTransaction()
        .registerTimer(
            FunctionContext.getDomainId(rejected.domain()),
            TimerChain.toMarker(rejected.timestamp()));
    store.getTransaction().commit(Long.MIN_VALUE);
  }

  /** Returns the first held timer that was due before {@code nextEvent}, if that exists. */
  HeldItem.@Nullable Timer findDueTimer(GroupedKey key, HeldItem.@Nullable Event nextEvent) {
    for (TimeDomain domain : List.of(TimeDomain.EVENT_TIME, TimeDomain.PROCESSING_TIME)) {
      NavigableSet<Long> timers =
          store.getHeldEntries().getTimers(key, FunctionContext.getDomainId(domain));
      if (!timers.isEmpty()
          && (nextEvent == null || timers.first() <= nextEvent.clocks().getTime(domain))) {
        return new HeldItem.Timer(domain, timers.first());
      }
    }
    return null;
  }

  HeldItem.@Nullable Event readFirstEvent(GroupedKey key, HeldKey header) {
    return header.getEventCount() == 0 ? null : readEvent(key, header.firstSequence);
  }

  HeldItem.@Nullable Event readEvent(GroupedKey key, long sequence) {
    byte[] bytes = store.getHeldEntries().readEvent(key, sequence);
    return bytes == null ? null : HeldItem.Event.fromBytes(bytes, inputSchemas);
  }

  HeldKey readHeader(GroupedKey key) {
    return HeldKey.fromBytes(requireNonNull(store.getHeldEntries().readHeader(key)));
  }
}
