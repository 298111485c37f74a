package io.keyflow.operators;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.state.StateLayout;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Derives the layout of a store from the states that a stage declares. */
final class StateLayouts {
  private StateLayouts() {}

  static StateLayout createLayout(StageSchema schema, @Nullable Duration timeToLive) {
    return new StateLayout(
        schema.states().stream().map(StateLayouts::createSlot).toList(),
        timeToLive == null
            ? StateLayout.NO_TTL
            : Math.max(1, TimeUnit.MILLISECONDS.convert(timeToLive)));
  }

  private static StateLayout.Slot createSlot(StateSchema state) {
    return switch (state.kind()) {
      case VALUE -> StateLayout.Slot.ofValue();
      case LIST -> StateLayout.Slot.ofList(state.maxLength());
      case MAP -> StateLayout.Slot.ofMap();
    };
  }
}
