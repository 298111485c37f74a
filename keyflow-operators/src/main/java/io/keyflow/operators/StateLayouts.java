package io.keyflow.operators;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.graph.PagedState;
import io.keyflow.api.graph.StageNode;
import io.keyflow.state.StateLayout;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives the layout of a store from the states that a stage declares. */
final class StateLayouts {
  private StateLayouts() {}

  static StateLayout createLayout(StageNode<?> stage) {
    Set<String> pagedStateNames = new HashSet<>();
    for (var view : stage.views()) {
      if (view.function() instanceof PagedState<?> paged) {
        pagedStateNames.add(paged.state().name());
      }
    }
    return createLayout(StageSchema.of(stage), stage.timeToLive(), pagedStateNames);
  }

  /** Returns a layout for stored state, which neither expires nor is read in pages. */
  static StateLayout createLayout(StageSchema schema) {
    return createLayout(schema, null, Set.of());
  }

  private static StateLayout createLayout(
      StageSchema schema, @Nullable Duration timeToLive, Set<String> pagedStateNames) {
    return new StateLayout(
        schema.states().stream()
            .map(state -> createSlot(state, pagedStateNames.contains(state.name())))
            .toList(),
        timeToLive == null
            ? StateLayout.NO_TTL
            : Math.max(1, TimeUnit.MILLISECONDS.convert(timeToLive)));
  }

  private static StateLayout.Slot createSlot(StateSchema state, boolean isPaged) {
    return switch (state.kind()) {
      case VALUE -> StateLayout.Slot.ofValue();
      case LIST ->
          isPaged
              ? StateLayout.Slot.ofPagedList(state.maxLength())
              : StateLayout.Slot.ofList(state.maxLength());
      case MAP -> StateLayout.Slot.ofMap();
    };
  }
}
