package io.keyflow.operators.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.CapacityExceededException;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.function.ViewFunction;
import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.api.graph.PagedState;
import io.keyflow.api.graph.SortedPages;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.View;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.ReadableList;
import io.keyflow.api.state.ReadableMap;
import io.keyflow.api.state.ReadableSortedMap;
import io.keyflow.api.state.ReadableValue;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.operators.call.ReadableStates;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.held.HeldKey;
import io.keyflow.operators.index.StageIndexes;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.store.KeyReader;
import io.keyflow.state.table.ReadPrefetcher;
import io.keyflow.state.table.StoredRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
  private final SortedPageView<?, ?, ?>[] sortedPageViews;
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
    sortedPageViews = new SortedPageView<?, ?, ?>[views.size()];
    this.slots = slots;
    this.reader = reader;
  }

  @Override
  public Result readView(int viewIndex, int keyGroup, byte[] key, int keyOffset, int keyLength) {
    return readValue(viewIndex, keyGroup, key, keyOffset, keyLength, Map.of());
  }

  @Override
  public Result readPage(
      int viewIndex, int keyGroup, byte[] key, int keyLength, Map<String, String> parameters) {
    return readValue(viewIndex, keyGroup, key, 0, keyLength, parameters);
  }

  @Override
  public Runnable watchKey(int keyGroup, byte[] key, Runnable listener) {
    return reader.watchKey(keyGroup, key, listener);
  }

  private Result readValue(
      int viewIndex,
      int keyGroup,
      byte[] key,
      int keyOffset,
      int keyLength,
      Map<String, String> parameters) {
    View<?> view = views.get(viewIndex);
    if (!indexes.isReadable(keyGroup)) {
      return Result.UNFILLED;
    }
    KeyReader.Result result;
    try {
      if (view.function() instanceof PagedState<?> paged) {
        int slot = slots.getSlot(paged.state());
        InvalidParameterException.checkNames(parameters.keySet(), List.of("cursor", "limit"));
        int limit = PageRenderer.parseLimit(parameters, paged.pageSize());
        long position = PageCursors.parsePosition(PageCursors.getCursor(parameters));
        result = reader.readPage(keyGroup, key, keyOffset, keyLength, slot, position, limit);
        if (result == KeyReader.Result.FOUND) {
          PageRenderer.renderPage(reader.getPage(), paged.state(), view.codec(), beginJson());
        }
      } else if (view.function() instanceof SortedPages) {
        SortedPageView<?, ?, ?> pages = getSortedPageView(viewIndex);
        StoredRange range =
            pages.parseQuery(new String(key, keyOffset, keyLength, UTF_8), parameters);
        boolean isFirst = PageCursors.getCursor(parameters).isEmpty();
        Runnable renderer = () -> pages.renderPage(reader, range, isFirst, beginJson());
        result = reader.readKey(keyGroup, key, keyOffset, keyLength, renderer);
      } else {
        result =
            reader.readKey(keyGroup, key, keyOffset, keyLength, createRenderer(view, parameters));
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
      case COLD -> Result.COLD;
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
  public MissingRecords getMissingRecords() {
    return reader.getMissingRecords();
  }

  @Override
  public void addColdRecord(ColdRecord record) {
    reader.addColdRecord(record);
  }

  @Override
  public void clearColdRecords() {
    reader.clearColdRecords();
  }

  @Override
  public @Nullable UnsavedChange findUnsavedChange() {
    return reader.findUnsavedChange();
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

  @Override
  public <K, V> ReadableSortedMap<K, V> get(SortedMapStateDescriptor<K, V> descriptor) {
    return new ReadableStates.SortedMapReader<>(
        reader, slots.getSlot(descriptor), descriptor, keyScratch);
  }

  /** The renderer writes nothing if the view reports the key as absent. */
  private <V> Runnable createRenderer(View<V> view, Map<String, String> parameters) {
    ViewFunction<V> function = view.bindParameters(parameters);
    return () -> {
      JsonWriter output = beginJson();
      V value = function.computeValue(this);
      if (value != null) {
        view.codec().writeJson(value, output);
      }
    };
  }

  private JsonWriter beginJson() {
    json.reset();
    return JsonWriter.createForView(json);
  }

  private SortedPageView<?, ?, ?> getSortedPageView(int viewIndex) {
    if (sortedPageViews[viewIndex] == null) {
      sortedPageViews[viewIndex] = createSortedPageView(views.get(viewIndex));
    }
    return sortedPageViews[viewIndex];
  }

  private <I> SortedPageView<?, ?, I> createSortedPageView(View<I> view) {
    var pages = (SortedPages<?, ?, I>) view.function();
    return new SortedPageView<>(pages, view.codec(), slots);
  }
}
