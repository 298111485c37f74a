package io.keyflow.api;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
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
import org.jspecify.annotations.Nullable;

/** The generated stage of an index: one sorted map for each indexed value, and its paged view. */
final class IndexStage<S, V> implements KeyedFunction<Change, Void> {
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final Codec<Change> CHANGE = Codecs.of(Change.class);

  /** The key of the sorted map. */
  record Position<S>(S sortKey, String key) {}

  /** An item of a page. */
  record Item<S, V>(String key, S sortKey, V value) {}

  /**
   * A map key or value, which is written as {@code bytes} and read as {@code decoded}. So writes
   * run none of the job's code, whose constructors could change or refuse what an earlier job
   * stored.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Element<T>(byte @Nullable [] bytes, @Nullable T decoded) {
    T getValue() {
      return Objects.requireNonNull(decoded);
    }
  }

  private record ElementCodec<T>(Codec<T> codec) implements Codec<Element<T>> {
    @Override
    public void encode(Element<T> element, ByteWriter output) {
      output.writeBytes(Objects.requireNonNull(element.bytes()));
    }

    @Override
    public Element<T> decode(ByteReader input) {
      return new Element<>(null, codec.decode(input));
    }

    @Override
    public void writeJson(Element<T> element, JsonWriter output) {
      codec.writeJson(element.getValue(), output);
    }

    @Override
    public Element<T> readJson(JsonReader input) {
      T value = codec.readJson(input);
      var output = new ByteWriter();
      codec.encode(value, output);
      return new Element<>(output.toByteArray(), value);
    }

    @Override
    public Schema getSchema() {
      return codec.getSchema();
    }

    /** An element's bytes are an array, whatever its value is. */
    @Override
    public boolean hasImmutableValues() {
      return false;
    }
  }

  private final IndexNode<S, V> index;
  private final SortedMapStateDescriptor<Element<Position<S>>, Element<V>> entries;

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
            new ElementCodec<>(Codecs.<Position<S>>ofGeneric(Position.class, index.sortKeyCodec())),
            new ElementCodec<>(index.valueCodec()));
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
        new SortedPages<Element<Position<S>>, Element<V>, Item<S, V>>(
            entries,
            DEFAULT_PAGE_SIZE,
            (position, value) ->
                new Item<>(
                    position.getValue().key(), position.getValue().sortKey(), value.getValue()));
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
    SortedMapState<Element<Position<S>>, Element<V>> map = context.get(entries);
    if (change.removedSortKey() != null) {
      map.remove(encodePosition(change.removedSortKey(), change.key()));
    }
    if (change.addedSortKey() != null) {
      map.put(
          encodePosition(change.addedSortKey(), change.key()),
          new Element<>(change.addedValue(), null));
    }
  }

  /** The binary form of a record is that of its fields in order. */
  private static <S> Element<Position<S>> encodePosition(byte[] sortKey, String key) {
    var output = new ByteWriter(sortKey.length + key.length() + Long.BYTES);
    output.writeBytes(sortKey);
    Codecs.STRING.encode(key, output);
    return new Element<>(output.toByteArray(), null);
  }
}
