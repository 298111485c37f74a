package io.keyflow.operators;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.state.store.KeyedStore;
import io.keyflow.state.store.MapEntryPrefetcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the map entries that a stage's next records will access, as far as a {@link
 * MapKeyPredictor} for each input and map can tell.
 *
 * <p>Thread ownership: the keyed task.
 */
final class MapLookahead {
  private final KeyedStore store;
  private final MapEntryPrefetcher prefetcher;
  private final MapKeyPredictor[][] predictorsByInput;

  private MapLookahead(StageNode<?> stage, KeyedStore store, int[] mapSlots) {
    this.store = store;
    prefetcher = store.createMapEntryPrefetcher();
    predictorsByInput =
        stage.inputs().stream()
            .map(
                input ->
                    Arrays.stream(mapSlots)
                        .mapToObj(slot -> new MapKeyPredictor(input.codec().getSchema(), slot))
                        .toArray(MapKeyPredictor[]::new))
            .toArray(MapKeyPredictor[][]::new);
  }

  /** Returns null if the stage has no map. */
  static @Nullable MapLookahead createIfNeeded(
      StageNode<?> stage, StateSlots slots, KeyedStore store) {
    int[] mapSlots =
        stage.states().stream()
            .filter(MapStateDescriptor.class::isInstance)
            .mapToInt(slots::getSlot)
            .toArray();
    return mapSlots.length == 0 ? null : new MapLookahead(stage, store, mapSlots);
  }

  /** Prefetches for {@code recordCount} validated records, whose keys have {@code keyHashes}. */
  void prefetchEntries(byte[] batch, int start, int recordCount, int[] keyHashes) {
    int position = start;
    for (int index = 0; index < recordCount; index++) {
      int end = position + RecordLayout.getRecordSize(batch, position);
      int keyOffset = position + RecordLayout.HEADER_BYTES;
      int keyLength = RecordLayout.getKeyLength(batch, position);
      int eventOffset = keyOffset + keyLength;
      prefetcher.selectKey(
          RecordLayout.getKeyGroup(batch, position), batch, keyOffset, keyLength, keyHashes[index]);
      for (MapKeyPredictor predictor :
          predictorsByInput[RecordLayout.getInputIndex(batch, position)]) {
        ByteReader mapKey = predictor.predictMapKey(batch, eventOffset, end - eventOffset);
        if (mapKey != null) {
          prefetcher.addEntry(
              predictor.getSlot(), batch, mapKey.getPosition(), mapKey.getRemaining());
        }
      }
      position = end;
    }
    prefetcher.prefetchEntries();
  }

  /** Updates the predictions from the record of the last transaction. */
  void observeRecord(byte[] batch, int start) {
    int eventOffset = start + RecordLayout.HEADER_BYTES + RecordLayout.getKeyLength(batch, start);
    int eventLength = start + RecordLayout.getRecordSize(batch, start) - eventOffset;
    for (MapKeyPredictor predictor : predictorsByInput[RecordLayout.getInputIndex(batch, start)]) {
      byte[] mapKey = store.getTransaction().getLastMapKey(predictor.getSlot());
      if (mapKey != null) {
        predictor.observeMapKey(batch, eventOffset, eventLength, mapKey);
      }
    }
  }
}
