package io.keyflow.operators;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.state.StateLayout;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives the layout of a store from the schema of its stage. */
final class StateLayouts {
  private StateLayouts() {}

  static StateLayout createLayout(StageSchema schema, @Nullable Duration timeToLive) {
    return new StateLayout(
        schema.states().stream().map(StateLayouts::createSlot).toList(),
        timeToLive == null
            ? StateLayout.NO_TTL
            : Math.max(1, TimeUnit.MILLISECONDS.convert(timeToLive)),
        schema.states().stream()
            .anyMatch(state -> !state.isDropped() && IndexNode.isGeneratedName(state.name())));
  }

  private static StateLayout.Slot createSlot(StateSchema state) {
    return new StateLayout.Slot(
        switch (state.kind()) {
          case VALUE -> StateLayout.SlotKind.VALUE;
          case LIST -> StateLayout.SlotKind.LIST;
          case MAP, SORTED_MAP -> StateLayout.SlotKind.MAP;
        },
        Math.max(1, state.maxLength()),
        state.createValueConverters(),
        state.createKeyFormat(),
        state.isDropped());
  }
}
