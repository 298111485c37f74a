package io.keyflow.api;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.SinkFormat;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.function.KeySelector;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.Transform;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Events of type {@code T}. A stream may have several consumers; its stateless functions then run
 * once for each, so they must be deterministic and free of side effects.
 */
public abstract sealed class EventStream<T> permits SourceStream, Stage, EventStream.Derived {
  final JobBuilder job;

  EventStream(JobBuilder job) {
    this.job = job;
  }

  abstract List<StreamOrigin<?, T>> getOrigins();

  public <R> EventStream<R> map(Function<T, R> mapper) {
    return applyTransform(downstream -> event -> downstream.accept(mapper.apply(event)));
  }

  public EventStream<T> filter(Predicate<T> predicate) {
    return applyTransform(
        downstream ->
            event -> {
              if (predicate.test(event)) {
                downstream.accept(event);
              }
            });
  }

  public <R> EventStream<R> flatMap(Function<T, ? extends Iterable<R>> mapper) {
    return applyTransform(downstream -> event -> mapper.apply(event).forEach(downstream));
  }

  /** Returns the events of this stream and of {@code other}, in an unspecified interleaving. */
  public EventStream<T> mergeWith(EventStream<T> other) {
    List<StreamOrigin<?, T>> origins = new ArrayList<>(getOrigins());
    origins.addAll(other.getOrigins());
    return new Derived<>(job, origins);
  }

  /**
   * Partitions the events by key. They travel between workers in the binary form of {@code type}.
   */
  public KeyedStream<T> keyBy(Class<T> type, KeySelector<T> keySelector) {
    return keyBy(Codecs.of(type), keySelector);
  }

  public KeyedStream<T> keyBy(Codec<T> codec, KeySelector<T> keySelector) {
    return new KeyedStream<>(new Partitioning<>(this, keySelector, codec::encode), codec);
  }

  /**
   * Partitions by key, and sends only the result of {@code valueSelector} to the stage. Use it to
   * leave out fields that the stage does not need, such as the key itself.
   */
  public <V> KeyedStream<V> keyBy(
      KeySelector<T> keySelector, Class<V> valueType, Function<T, V> valueSelector) {
    Codec<V> codec = Codecs.of(valueType);
    return new KeyedStream<>(
        new Partitioning<>(
            this, keySelector, (event, output) -> codec.encode(valueSelector.apply(event), output)),
        codec);
  }

  /**
   * Writes each event as JSON, exactly once. Unless configured otherwise, {@code name} is the Kafka
   * topic.
   */
  public void writeJson(String name, Class<T> type, KeySelector<T> keySelector) {
    writeTo(name, Formats.keyedJson(Codecs.of(type), keySelector));
  }

  /**
   * Writes each event in any format. Unless configured otherwise, {@code name} is the Kafka topic.
   */
  public void writeTo(String name, SinkFormat<T> format) {
    connectToSink(new SinkNode(name, null), format);
  }

  /**
   * Writes whole records with a text key and a JSON value, exactly once. A record without a value
   * is a tombstone. {@link Formats#sinkRecords} allows other encodings.
   */
  public <V> void writeRecords(
      String name, Class<V> valueType, Function<T, TopicRecord<String, V>> recordFactory) {
    map(recordFactory)
        .writeTo(
            name,
            Formats.sinkRecords(Formats.textEncoder(), Formats.jsonEncoder(Codecs.of(valueType))));
  }

  /** Writes each event to the job's own connector. */
  public void writeTo(String name, SinkFormat<T> format, Sink connector) {
    connectToSink(new SinkNode(name, connector), format);
  }

  private void connectToSink(SinkNode sink, SinkFormat<T> format) {
    int sinkIndex = job.addSink(sink);
    getOrigins().forEach(origin -> origin.connectToSink(format, sinkIndex));
  }

  private <R> EventStream<R> applyTransform(Transform<T, R> transform) {
    List<StreamOrigin<?, R>> origins = new ArrayList<>();
    getOrigins().forEach(origin -> origins.add(origin.appendTransform(transform)));
    return new Derived<>(job, origins);
  }

  static final class Derived<T> extends EventStream<T> {
    private final List<StreamOrigin<?, T>> origins;

    Derived(JobBuilder job, List<StreamOrigin<?, T>> origins) {
      super(job);
      this.origins = origins;
    }

    @Override
    List<StreamOrigin<?, T>> getOrigins() {
      return origins;
    }
  }
}
