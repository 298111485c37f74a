package io.keyflow.server;

import static java.util.Objects.requireNonNull;

import io.keyflow.runtime.events.EventLog;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a log line and a counter to the events that an operator should notice. Thread-safe.
 *
 * <p>The leader's warm-up discards its events, so its simulated evictions get no log line.
 */
final class OperatorEventLog implements EventLog {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorEventLog.class);
  private static final Pattern FIELD_REFERENCE = Pattern.compile("\\{(\\w+)}");
  private static final Map<String, String> TEMPLATES_BY_TYPE =
      Map.of(
          "leader_elected", "Elected as the leader in term {term}",
          "leader_deposed", "No longer the leader of term {term}",
          "leadership_transfer_requested", "Transferring the leadership to {coordinator}: {cause}",
          "coordinator_state_changed", "The state of {coordinator} is now {state}",
          "coordinator_membership_changed", "{coordinator} at {address} is now {phase}",
          "attempt_started",
              "Attempt {attempt} starts from {restored_checkpoint_kind} checkpoint {restored_checkpoint_id}: {cause}",
          "worker_evicted", "Evicted {worker} on machine {machine} in attempt {attempt}: {cause}",
          "worker_unhealthy", "Unhealthy worker: {cause}",
          "worker_quarantined", "Quarantined {worker} for {duration_ms} ms, because it was {cause}",
          "handoff_cancelled", "Cancelled a handoff: {cause}");

  private final EventLog delegate;
  private final Map<String, Counter> countersByType = new HashMap<>();

  OperatorEventLog(EventLog delegate, MeterRegistry registry) {
    this.delegate = delegate;
    for (String type : TEMPLATES_BY_TYPE.keySet()) {
      countersByType.put(
          type,
          Counter.builder("keyflow.events")
              .description("Events that this node has recorded")
              .tag("type", type)
              .register(registry));
    }
  }

  @Override
  public void recordEvent(String type, Map<String, ?> fields) {
    delegate.recordEvent(type, fields);
    String template = TEMPLATES_BY_TYPE.get(type);
    if (template != null) {
      requireNonNull(countersByType.get(type)).increment();
      LOG.info(
          "{}",
          FIELD_REFERENCE
              .matcher(template)
              .replaceAll(
                  reference ->
                      Matcher.quoteReplacement(String.valueOf(fields.get(reference.group(1))))));
    }
  }
}
