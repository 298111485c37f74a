package io.keyflow.operators.call;

import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.StateDescriptor;
import java.util.List;
import java.util.stream.Stream;

/** Finds the slot of each state that a stage declares. Immutable. */
public final class StateSlots {
  private final String stageName;
  private final StateDescriptor[] descriptors;

  public StateSlots(StageNode<?> stage) {
    stageName = stage.name();
    descriptors = stage.states().toArray(StateDescriptor[]::new);
  }

  @SuppressWarnings("ReferenceEquality") // Descriptors are constants, and equals is slower.
  public int getSlot(StateDescriptor descriptor) {
    for (int slot = 0; slot < descriptors.length; slot++) {
      if (descriptors[slot] == descriptor) {
        return slot;
      }
    }
    return findEqualDescriptor(descriptor);
  }

  private int findEqualDescriptor(StateDescriptor descriptor) {
    int slot = List.of(descriptors).indexOf(descriptor);
    if (slot < 0) {
      throw new IllegalArgumentException(
          "Stage '%s' does not declare state '%s'. Declare this descriptor, or use one of %s."
              .formatted(
                  stageName,
                  descriptor.name(),
                  Stream.of(descriptors).map(StateDescriptor::name).toList()));
    }
    return slot;
  }
}
