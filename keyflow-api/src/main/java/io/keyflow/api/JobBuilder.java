package io.keyflow.api;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.TableNode;
import io.keyflow.api.metrics.JobCounter;
import io.keyflow.api.metrics.JobGauge;
import io.keyflow.api.metrics.JobMetric;
import io.keyflow.api.state.StateDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Collects the definition of a {@link Job}. Names identify source positions and state in
 * checkpoints, so they must stay the same when the job is upgraded.
 *
 * <p>Thread ownership: confined to the thread that calls {@link Job#define}.
 */
public final class JobBuilder {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  private final List<SourceStream<?>> sources = new ArrayList<>();
  private final List<Stage<?>> stages = new ArrayList<>();
  private final List<SinkNode> sinks = new ArrayList<>();

  private final List<TableNode<?>> tables = new ArrayList<>();
  private final List<JobMetric> metrics = new ArrayList<>();
  private final Map<String, String> parameters;
  private final Set<String> requestedParameters = new TreeSet<>();

  private JobBuilder(Map<String, String> parameters) {
    this.parameters = parameters;
  }

  /** Returns the graph of {@code job} with its default parameters. */
  public static JobGraph buildGraph(Job job) {
    return buildGraph(job, Map.of());
  }

  /**
   * Returns the validated graph of {@code job}.
   *
   * @throws IllegalArgumentException if the definition is invalid, or the job does not request one
   *     of the {@code parameters}
   */
  public static JobGraph buildGraph(Job job, Map<String, String> parameters) {
    var builder = new JobBuilder(parameters);
    job.define(builder);
    for (String name : parameters.keySet()) {
      if (!builder.requestedParameters.contains(name)) {
        throw new IllegalArgumentException(
            "Job parameter '%s' is unknown. The job's parameters are %s."
                .formatted(name, builder.requestedParameters));
      }
    }
    var graph =
        new JobGraph(
            builder.sources.stream().<SourceNode<?>>map(SourceStream::buildNode).toList(),
            builder.buildStages(),
            builder.sinks,
            builder.tables,
            builder.metrics);
    validateGraph(graph);
    return graph;
  }

  /** Returns the configuration value {@code job.parameters.NAME}, or {@code defaultValue}. */
  public String getParameter(String name, String defaultValue) {
    return getParameter(name, defaultValue, text -> text);
  }

  /**
   * Returns the parsed configuration value {@code job.parameters.NAME}, or {@code defaultValue}.
   */
  public <T> T getParameter(String name, T defaultValue, Function<String, T> parser) {
    requestedParameters.add(name);
    String text = parameters.get(name);
    try {
      return text == null ? defaultValue : parser.apply(text);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "Job parameter '%s' has the invalid value '%s': %s".formatted(name, text, e.getMessage()),
          e);
    }
  }

  /** Reads JSON records. Unless configured otherwise, {@code name} is the Kafka topic. */
  public <T> SourceStream<T> readJson(String name, Class<T> type) {
    return readSource(name, Formats.json(Codecs.of(type)));
  }

  /** Reads records in any format. Unless configured otherwise, {@code name} is the Kafka topic. */
  public <T> SourceStream<T> readSource(String name, SourceFormat<T> format) {
    var source = new SourceStream<>(this, name, format);
    sources.add(source);
    return source;
  }

  /**
   * Reads whole records with a text key and a JSON value, tombstones included. {@link
   * Formats#sourceRecords} allows other encodings.
   */
  public <V> SourceStream<TopicRecord<String, V>> readRecords(String name, Class<V> valueType) {
    return readSource(
        name, Formats.sourceRecords(Formats.text(), Formats.json(Codecs.of(valueType))));
  }

  /**
   * Reads a topic of updates, such as a compacted one, partitioned by its records' text keys. An
   * event is the key's new JSON value, or empty for a tombstone.
   */
  public <V> KeyedStream<Optional<V>> readChanges(String name, Class<V> valueType) {
    return readChanges(name, valueType, Formats.text(), Formats.json(Codecs.of(valueType)));
  }

  /** Like {@link #readChanges(String, Class)}, for keys and values in any format. */
  @SuppressWarnings("NullAway") // A record with a null key is rejected, as after any keyBy.
  public <V> KeyedStream<Optional<V>> readChanges(
      String name,
      Class<V> valueType,
      SourceFormat<String> keyFormat,
      SourceFormat<V> valueFormat) {
    Codec<Optional<V>> codec = Codecs.<Optional<V>>ofGeneric(Optional.class, Codecs.of(valueType));
    return new KeyedStream<>(
        new Partitioning<TopicRecord<String, V>>(
            readSource(name, Formats.sourceRecords(keyFormat, valueFormat)),
            TopicRecord::key,
            (record, output) -> codec.encode(Optional.ofNullable(record.value()), output)),
        codec);
  }

  /**
   * Keeps a copy of a compacted topic with text keys and JSON values on every worker. Unless
   * configured otherwise, {@code name} is the Kafka topic.
   */
  public <V> ReferenceTable<V> readTable(String name, Class<V> valueType) {
    return readTable(name, Formats.text(), Formats.json(Codecs.of(valueType)));
  }

  /** Like {@link #readTable(String, Class)}, for keys and values in any format. */
  public <V> ReferenceTable<V> readTable(
      String name, SourceFormat<String> keyFormat, SourceFormat<V> valueFormat) {
    var table = new TableNode<>(name, keyFormat, valueFormat);
    tables.add(table);
    return table;
  }

  /** Adds the metric {@code keyflow_job_counter_total} with the label {@code name}. */
  public JobCounter createCounter(String name) {
    var counter = new JobCounter(name);
    metrics.add(counter);
    return counter;
  }

  /** Adds the metric {@code keyflow_job_gauge} with the label {@code name}. */
  public JobGauge createGauge(String name) {
    var gauge = new JobGauge(name);
    metrics.add(gauge);
    return gauge;
  }

  /** Returns the index of the new stage. Its inputs exist already, so the order is topological. */
  int addStage(Stage<?> stage) {
    stages.add(stage);
    return stages.size() - 1;
  }

  /** Returns the index of {@code sink}, to which several streams may write. */
  int addSink(SinkNode sink) {
    if (!sinks.contains(sink)) {
      sinks.add(sink);
    }
    return sinks.indexOf(sink);
  }

  /**
   * The generated stages come last, so that an index never becomes the default view by accident.
   */
  private List<StageNode<?>> buildStages() {
    List<StageNode<?>> nodes = new ArrayList<>();
    List<StageNode<?>> generatedNodes = new ArrayList<>();
    for (Stage<?> stage : stages) {
      nodes.add(stage.buildNode(stages.size(), generatedNodes));
    }
    nodes.addAll(generatedNodes);
    return nodes;
  }

  private static void validateGraph(JobGraph graph) {
    if (graph.sources().isEmpty()) {
      throw new IllegalArgumentException("The job has no source. Call readJson or readSource.");
    }
    for (SourceNode<?> source : graph.sources()) {
      if (source.outputs().isEmpty()) {
        throw new IllegalArgumentException(
            "Source '%s' leads to no stage or sink. Process it or remove it."
                .formatted(source.name()));
      }
    }
    validateNames(
        "source or stage",
        Stream.concat(
                graph.sources().stream().map(SourceNode::name),
                graph.stages().stream()
                    .filter(stage -> stage.servedIndex() == null)
                    .map(StageNode::name))
            .toList());
    validateNames("sink", graph.sinks().stream().map(SinkNode::name).toList());
    validateNames(
        "source or table",
        Stream.concat(
                graph.sources().stream().map(SourceNode::name),
                graph.tables().stream().map(TableNode::getName))
            .toList());
    validateNames("metric", graph.metrics().stream().map(JobMetric::getName).toList());
    validateNames("view", graph.getViewNames());
    for (StageNode<?> stage : graph.stages()) {
      validateNames(
          "state of stage '" + stage.name() + "'",
          stage.states().stream()
              .limit(stage.states().size() - stage.indexes().size())
              .map(StateDescriptor::name)
              .toList());
    }
  }

  private static void validateNames(String category, List<String> names) {
    Set<String> seenNames = new HashSet<>();
    for (String name : names) {
      if (!NAME_PATTERN.matcher(name).matches()) {
        throw new IllegalArgumentException(
            "The name '%s' of a %s must match %s".formatted(name, category, NAME_PATTERN));
      }
      if (!seenNames.add(name)) {
        throw new IllegalArgumentException(
            "More than one %s is named '%s'. Give each a unique name.".formatted(category, name));
      }
    }
  }
}
