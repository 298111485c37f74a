package io.keyflow.operators.call;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.StateDescriptor;
import java.util.List;
import java.util.stream.Stream;

/** Finds the slot of each state that a stage declares. Immutable. */
public final class StateSlots {
  private final String stageName;
  private final StateDescriptor[] descriptors;
  private final int[] slots;
  private final StageSchema schema;

  /**
   * Matches the states by name.
   *
   * @throws IllegalArgumentException if {@code schema} is not that of {@code stage}
   */
  public StateSlots(StageNode<?> stage, StageSchema schema) {
    stageName = stage.name();
    this.schema = schema;
    descriptors = stage.states().toArray(StateDescriptor[]::new);
    slots = Stream.of(descriptors).mapToInt(descriptor -> findSlot(descriptor, schema)).toArray();
  }

  @SuppressWarnings("ReferenceEquality") // Descriptors are constants, and equals is slower.
  public int getSlot(StateDescriptor descriptor) {
    for (int index = 0; index < descriptors.length; index++) {
      if (descriptors[index] == descriptor) {
        return slots[index];
      }
    }
    return slots[findEqualDescriptor(descriptor)];
  }

  /**
   * Returns a name that tells the state from every dropped one of the same name, whose keys can
   * have another stored form. It is the plain name for a first job's stage that has dropped none.
   */
  public String getVersionedName(StateDescriptor descriptor) {
    long droppedCount =
        schema.states().subList(0, getSlot(descriptor)).stream()
            .filter(state -> state.name().equals(descriptor.name()))
            .count();
    return schema.generation() == 0 && droppedCount == 0
        ? descriptor.name()
        : descriptor.name() + "\0" + schema.generation() + "/" + droppedCount;
  }

  private static int findSlot(StateDescriptor descriptor, StageSchema schema) {
    int slot = schema.findSlot(descriptor.name());
    if (slot < 0 || !schema.states().get(slot).hasPresentForm(StateSchema.of(descriptor))) {
      throw new IllegalArgumentException(
          "The schema of stage '%s' lacks state '%s' with the type that the job declares"
              .formatted(schema.name(), descriptor.name()));
    }
    return slot;
  }

  private int findEqualDescriptor(StateDescriptor descriptor) {
    int index = List.of(descriptors).indexOf(descriptor);
    if (index < 0) {
      throw new IllegalArgumentException(
          "Stage '%s' does not declare state '%s'. Declare this descriptor, or use one of %s."
              .formatted(
                  stageName,
                  descriptor.name(),
                  Stream.of(descriptors).map(StateDescriptor::name).toList()));
    }
    return index;
  }
}
