package io.keyflow.tests.simulation.workload;

import io.keyflow.api.EventStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ListStateDescriptor;
import java.util.Optional;
import java.util.function.Function;

/** A stage that deployments add, move, change and remove. It lists and emits each of its events. */
public final class AuditStage {
  /** The name of the stage, of its view and of its sink. */
  public static final String NAME = "audit";

  public static final String STATE = "visits";

  /** Identifies an input record. */
  public record Visit(int split, int offset) {}

  public record WideVisit(int split, int offset, Optional<String> note) {}

  private AuditStage() {}

  static void addStage(EventStream<InputEvent> events, JobRevision revision) {
    if (revision.hasWideState()) {
      addStage(
          events,
          revision,
          WideVisit.class,
          event -> new WideVisit(event.split(), event.offset(), Optional.of("note")));
    } else {
      addStage(events, revision, Visit.class, event -> new Visit(event.split(), event.offset()));
    }
  }

  private static <V> void addStage(
      EventStream<InputEvent> events,
      JobRevision revision,
      Class<V> type,
      Function<InputEvent, V> visitFactory) {
    var visits = new ListStateDescriptor<>(STATE, Codecs.of(type), Integer.MAX_VALUE);
    events
        .keyBy(InputEvent.class, InputEvent::key)
        .<OutputEvent>process(
            NAME,
            (event, context) -> {
              context.get(visits).add(visitFactory.apply(event));
              context.emit(new OutputEvent(event, 0, revision.number()));
            })
        .withState(visits)
        .withView(NAME, Codecs.LONG, state -> (long) state.get(visits).toList().size())
        .writeJson(NAME, OutputEvent.class, OutputEvent::getKey);
  }
}
