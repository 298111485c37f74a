package io.keyflow.tests.simulation.check;

import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.OutputEvent;
import io.keyflow.testsupport.connector.SimulatedSink;
import io.keyflow.testsupport.runtime.EventQueue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Checks that only durable checkpoints publish (M2), and that each key's output appears once and in
 * the order of its state's history (M3). A record that the sink has refused may appear later.
 */
public final class OutputChecker {
  private record KeyOrdinal(String key, long ordinal) {}

  private final EventQueue events;
  private final SimulatedSink sink;
  private final LongPredicate isDurable;
  private final DeploymentChecker deployments;
  private final Set<InputEvent> publishedEvents = new HashSet<>();
  private final Set<KeyOrdinal> publishedOrdinals = new HashSet<>();
  private final Map<String, Long> lastOrdinalsByKey = new HashMap<>();

  /** {@code isDurable} tests a checkpoint ID against the committed log. */
  public OutputChecker(
      EventQueue events,
      SimulatedSink sink,
      LongPredicate isDurable,
      DeploymentChecker deployments) {
    this.deployments = deployments;
    this.events = events;
    this.sink = sink;
    this.isDurable = isDurable;
    sink.setPublicationListener(this::checkPublication);
  }

  public Set<InputEvent> getPublishedEvents() {
    return publishedEvents;
  }

  private void checkPublication(String value, long checkpointId) {
    OutputEvent output = OutputEvent.parseJson(value);
    deployments.checkOutput(output);
    String key = output.event().key();
    events.checkInvariant(
        isDurable.test(checkpointId),
        () -> "M2: checkpoint %d published %s, but is not durable".formatted(checkpointId, value));
    events.checkInvariant(
        publishedEvents.add(output.event())
            && publishedOrdinals.add(new KeyOrdinal(key, output.ordinal())),
        () ->
            "M3: checkpoint %d repeats the event or the ordinal of %s"
                .formatted(checkpointId, value));
    if (!sink.hasRefused(value)) {
      long lastOrdinal = lastOrdinalsByKey.getOrDefault(key, -1L);
      events.checkInvariant(
          output.ordinal() > lastOrdinal,
          () ->
              "M3: checkpoint %d published %s after ordinal %d"
                  .formatted(checkpointId, value, lastOrdinal));
      lastOrdinalsByKey.put(key, output.ordinal());
    }
  }
}
