package io.keyflow.api;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.IndexNode.Change;
import io.keyflow.api.graph.IndexNode.Update;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SortedPages;
import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.View;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import java.util.List;
import java.util.Objects;

/** The generated stage of an index: one sorted map for each indexed value, and its paged view. */
final class IndexStage<S, V> implements KeyedFunction<Change, Void> {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final Codec<Change> CHANGE = Codecs.of(Change.class);

  /** The key of the sorted map. */
  record Position<S>(S sortKey, String key) {}

  /** An item of a page. */
  record Item<S, V>(String key, S sortKey, V value) {}

  private final IndexNode<S, V> index;
  private final SortedMapStateDescriptor<Position<S>, V> entries;

  /**
   * Creates the stage.
   *
   * @throws IllegalArgumentException if the type of the sort keys has no order
   */
  IndexStage(IndexNode<S, V> index) {
    this.index = index;
    entries =
        new SortedMapStateDescriptor<>(
            index.name(),
            Codecs.<Position<S>>ofGeneric(Position.class, index.sortKeyCodec()),
            index.valueCodec());
  }

  IndexNode<S, V> getIndex() {
    return index;
  }

  /** Returns the edge to a generated stage. It drops the events that the primary stage emits. */
  static <O> KeyedEdge<O, Update> createEdge(int stageIndex) {
    return new KeyedEdge<O, Update>(
        _ -> _ -> {},
        Update::indexedValue,
        (update, output) -> CHANGE.encode(update.change(), output),
        stageIndex,
        0);
  }

  StageNode<Void> buildNode(String primaryStageName, InputOrigins origins) {
    var pages =
        new SortedPages<Position<S>, V, Item<S, V>>(
            entries,
            DEFAULT_PAGE_SIZE,
            (position, value) -> new Item<>(position.key(), position.sortKey(), value));
    Codec<Item<S, V>> itemCodec =
        Codecs.<Item<S, V>>ofGeneric(Item.class, index.sortKeyCodec(), index.valueCodec());
    return new StageNode<>(
        index.getStageName(primaryStageName),
        List.of(new StageInput<>(CHANGE, this, origins)),
        this,
        List.of(entries),
        List.of(new View<>(index.name(), itemCodec, pages)),
        null,
        FailurePolicy.HOLD,
        List.of(),
        List.of(),
        index);
  }

  @Override
  public void processEvent(Change change, KeyedContext<Void> context) {
    SortedMapState<Position<S>, V> map = context.get(entries);
    if (change.removedSortKey() != null) {
      map.remove(decodePosition(change.removedSortKey(), change.key()));
    }
    if (change.addedSortKey() != null) {
      map.put(
          decodePosition(change.addedSortKey(), change.key()),
          index.valueCodec().decode(new ByteReader(Objects.requireNonNull(change.addedValue()))));
    }
  }

  private Position<S> decodePosition(byte[] sortKey, String key) {
    return new Position<>(index.sortKeyCodec().decode(new ByteReader(sortKey)), key);
  }
}
