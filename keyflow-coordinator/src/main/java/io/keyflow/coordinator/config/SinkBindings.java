package io.keyflow.coordinator.config;

import io.keyflow.api.connector.Sink;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.manifest.Manifest;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The job's sinks. Stored output belongs to the URI to which its sink was bound at its checkpoint,
 * because that is where the sink's progress is. Thread-safe.
 */
public final class SinkBindings implements SinkLookup {
  private final Map<String, Sink> jobSinks;
  private final Map<String, String> uris;
  private final Function<String, Sink> factory;
  private final Map<String, Sink> sinksByUri;

  /**
   * Creates the configured sinks, without performing I/O.
   *
   * @param jobSinks by name, the connectors that the job supplies
   * @param uris by name, the URIs of the other sinks and of the optional dead-letter sink
   */
  public SinkBindings(
      Map<String, Sink> jobSinks, Map<String, String> uris, Function<String, Sink> factory) {
    this(jobSinks, uris, factory, new ConcurrentHashMap<>());
  }

  private SinkBindings(
      Map<String, Sink> jobSinks,
      Map<String, String> uris,
      Function<String, Sink> factory,
      Map<String, Sink> sinksByUri) {
    this.sinksByUri = sinksByUri;
    this.jobSinks = Map.copyOf(jobSinks);
    this.uris = Map.copyOf(uris);
    this.factory = factory;
    uris.values().forEach(uri -> sinksByUri.computeIfAbsent(uri, factory));
  }

  /** Returns bindings in which no sink has a URI. */
  public static SinkBindings bindConnectors(Map<String, Sink> sinks) {
    return new SinkBindings(
        sinks,
        Map.of(),
        uri -> {
          throw new IllegalArgumentException("No connector supports the sink URI " + uri);
        });
  }

  /** Returns another job's bindings, with the same dead-letter sink and the same instances. */
  SinkBindings bindJob(Map<String, Sink> otherJobSinks, Map<String, String> otherUris) {
    return new SinkBindings(otherJobSinks, addDeadLetterUri(otherUris), factory, sinksByUri);
  }

  /** The dead-letter sink belongs to the coordinator's configuration, whatever the job is. */
  Map<String, String> addDeadLetterUri(Map<String, String> jobUris) {
    Map<String, String> allUris = new TreeMap<>(jobUris);
    Optional.ofNullable(uris.get(OutputRecords.REJECTED_SINK))
        .ifPresent(uri -> allUris.put(OutputRecords.REJECTED_SINK, uri));
    return allUris;
  }

  public Map<String, String> getUris() {
    return uris;
  }

  /**
   * Returns the destination of the output that {@code manifest} holds under {@code sinkName}: the
   * same instance for the same destination. A sink whose URI is not recorded is found by name.
   */
  @Override
  public Optional<Sink> findSink(Manifest manifest, String sinkName) {
    String uri = manifest.getSinkUrisMap().get(sinkName);
    return Optional.ofNullable(uri)
        .or(() -> Optional.ofNullable(uris.get(sinkName)))
        .map(found -> sinksByUri.computeIfAbsent(found, factory))
        .or(() -> Optional.ofNullable(jobSinks.get(sinkName)));
  }

  /** Returns the current destinations by name. */
  public Map<String, Sink> getSinks() {
    Map<String, Sink> sinks = new TreeMap<>(jobSinks);
    uris.forEach((name, uri) -> sinks.put(name, sinksByUri.computeIfAbsent(uri, factory)));
    return sinks;
  }
}
