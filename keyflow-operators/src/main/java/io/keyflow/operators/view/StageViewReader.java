package io.keyflow.operators.view;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.CapacityExceededException;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.graph.PagedState;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.View;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.ReadableList;
import io.keyflow.api.state.ReadableMap;
import io.keyflow.api.state.ReadableValue;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.operators.call.ReadableStates;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.held.HeldKey;
import io.keyflow.operators.index.StageIndexes;
import io.keyflow.state.store.KeyReader;
import io.keyflow.state.table.ReadPrefetcher;
import java.util.List;

/**
 * Runs a stage's view functions on validated copies of a key's state.
 *
 * <p>Thread ownership: one query thread.
 */
public final class StageViewReader implements ViewReader, StateReader {
  private final String stageName;

  /** The capacity that a write may need beyond the bytes that it appends. */
  private static final int WRITE_SLACK_BYTES = 32;

  private final List<View<?>> views;
  private final StateSlots slots;
  private final StageIndexes indexes;
  private final KeyReader reader;
  private final ByteWriter keyScratch = new ByteWriter();
  private ByteWriter json = new ByteWriter();

  public StageViewReader(
      StageNode<?> stage, StateSlots slots, StageIndexes indexes, KeyReader reader) {
    this.indexes = indexes;
    this.stageName = stage.name();
    this.views = stage.views();
    this.slots = slots;
    this.reader = reader;
  }

  @Override
  public Result readView(int viewIndex, int keyGroup, byte[] key, int keyOffset, int keyLength) {
    return readValue(views.get(viewIndex), keyGroup, key, keyOffset, keyLength, 0);
  }

  @Override
  public Result readPage(int viewIndex, int keyGroup, byte[] key, int keyLength, long cursor) {
    return readValue(views.get(viewIndex), keyGroup, key, 0, keyLength, cursor);
  }

  @Override
  public Runnable watchKey(int keyGroup, byte[] key, Runnable listener) {
    return reader.watchKey(keyGroup, key, listener);
  }

  private Result readValue(
      View<?> view, int keyGroup, byte[] key, int keyOffset, int keyLength, long cursor) {
    if (!indexes.isReadable()) {
      return Result.BUSY;
    }
    KeyReader.Result result;
    try {
      if (view.function() instanceof PagedState<?> paged) {
        int slot = slots.getSlot(paged.state());
        result =
            reader.readPage(keyGroup, key, keyOffset, keyLength, slot, cursor, paged.pageSize());
        if (result == KeyReader.Result.FOUND) {
          json.reset();
          PageRenderer.renderPage(
              reader.getPage(), paged.state(), view.codec(), JsonWriter.createForView(json));
        }
      } else {
        result = reader.readKey(keyGroup, key, keyOffset, keyLength, () -> renderView(view));
      }
    } catch (CapacityExceededException _) {
      return Result.TOO_LARGE;
    }
    return switch (result) {
      case FOUND -> json.getPosition() > 0 ? Result.FOUND : Result.ABSENT;
      case ABSENT -> Result.ABSENT;
      case NOT_OWNED -> Result.NOT_OWNED;
      case HELD -> {
        HeldKey header = HeldKey.fromBytes(reader.getHeldHeader());
        if (header.isDeferred()) {
          yield Result.BUSY;
        }
        throw new KeyHeldException(stageName, header.cause);
      }
      case TOO_LARGE -> Result.TOO_LARGE;
      case BUSY -> Result.BUSY;
    };
  }

  @Override
  public boolean isRolledBack(int keyGroup, byte[] key, int keyLength) {
    return reader.isRolledBack(keyGroup, key, keyLength);
  }

  @Override
  public boolean isWaitingForWriter() {
    return reader.isWaitingForWriter();
  }

  @Override
  public boolean hasOpenWriteSection() {
    return reader.hasOpenWriteSection();
  }

  @Override
  public void setSizeLimit(int maxBytes) {
    reader.setSizeLimit(maxBytes);
    json = new ByteWriter(WRITE_SLACK_BYTES, maxBytes + WRITE_SLACK_BYTES);
  }

  @Override
  public void addPrefetchKey(ReadPrefetcher prefetcher, int keyGroup, byte[] key, int keyLength) {
    reader.addPrefetchKey(prefetcher, keyGroup, key, keyLength);
  }

  @Override
  public long getVersion() {
    return reader.getVersion();
  }

  @Override
  public byte[] getJsonArray() {
    return json.getArray();
  }

  @Override
  public int getJsonLength() {
    return json.getPosition();
  }

  @Override
  public String getKey() {
    return reader.getKey();
  }

  @Override
  public <T> ReadableValue<T> get(ValueStateDescriptor<T> descriptor) {
    return new ReadableStates.ValueReader<>(reader, slots.getSlot(descriptor), descriptor);
  }

  @Override
  public <T> ReadableList<T> get(ListStateDescriptor<T> descriptor) {
    return new ReadableStates.ListReader<>(reader, slots.getSlot(descriptor), descriptor);
  }

  @Override
  public <K, V> ReadableMap<K, V> get(MapStateDescriptor<K, V> descriptor) {
    return new ReadableStates.MapReader<>(
        reader, slots.getSlot(descriptor), descriptor, keyScratch);
  }

  private void renderView(View<?> view) {
    json.reset();
    view.renderJson(this, JsonWriter.createForView(json));
  }
}
