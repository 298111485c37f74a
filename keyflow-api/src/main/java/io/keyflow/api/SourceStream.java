package io.keyflow.api;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.time.EventTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The events of one source. The {@code with} methods modify and return this object. */
public final class SourceStream<T> extends EventStream<T> {
  private final String name;
  private final SourceFormat<T> format;
  private final List<Edge<T, ?>> outputs = new ArrayList<>();
  private @Nullable EventTime<T> eventTime;
  private @Nullable Source connector;
  private FailurePolicy failurePolicy = FailurePolicy.HOLD;
  private StartingOffsets startingOffsets = StartingOffsets.earliest();
  private boolean isBounded;

  SourceStream(JobBuilder job, String name, SourceFormat<T> format) {
    super(job);
    this.name = name;
    this.format = format;
  }

  /** Declares timestamps and watermarks, which event-time timers and windows require. */
  public SourceStream<T> withEventTime(EventTime<T> eventTime) {
    this.eventTime = eventTime;
    return this;
  }

  /** Selects where reading starts if no checkpoint has a position of this source. */
  public SourceStream<T> withStartingOffsets(StartingOffsets startingOffsets) {
    this.startingOffsets =
        Objects.requireNonNull(startingOffsets, "startingOffsets must not be null");
    return this;
  }

  /**
   * Reads only the splits and the records that exist when the source first starts. Once all sources
   * that give a stage its event time have ended, its watermark is {@link
   * EventTime#FINAL_WATERMARK}, so all its windows close and all its event-time timers fire.
   */
  public SourceStream<T> withBoundedInput() {
    isBounded = true;
    return this;
  }

  /** Reads from the job's own connector instead of one from the configuration. */
  public SourceStream<T> withConnector(Source connector) {
    this.connector = connector;
    return this;
  }

  /**
   * Selects what happens to a record for which the decoder, the timestamp extractor or a function
   * before the first stage fails. A policy that rejects also does so while a dependency is down.
   */
  public SourceStream<T> withFailurePolicy(FailurePolicy policy) {
    this.failurePolicy = policy;
    return this;
  }

  @Override
  List<StreamOrigin<?, T>> getOrigins() {
    return StreamOrigin.ofNode(outputs, name, List.of(this));
  }

  String getName() {
    return name;
  }

  boolean hasEventTime() {
    return eventTime != null;
  }

  SourceNode<T> buildNode() {
    return new SourceNode<>(
        name, format, eventTime, connector, failurePolicy, outputs, startingOffsets, isBounded);
  }
}
