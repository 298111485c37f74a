package io.keyflow.checkpoint;

import com.google.protobuf.ByteString;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import io.keyflow.protocol.manifest.DeferredInput;
import java.util.List;
import java.util.Optional;

/**
 * The inputs of a stage whose checkpoint has deferred events. No listing shows those events, so an
 * upgrade that cannot convert them is refused.
 */
public final class DeferredInputs {
  private DeferredInputs() {}

  public static List<DeferredInput> describeInputs(StageNode<?> stage) {
    return stage.inputs().stream()
        .map(
            input ->
                DeferredInput.newBuilder()
                    .addAllOriginNames(listOriginNames(input))
                    .setSchema(
                        ByteString.copyFrom(JobSchema.encodeSchema(input.codec().getSchema())))
                    .build())
        .toList();
  }

  /** Returns why {@code stage} cannot apply the events of {@code storedInputs}, if it cannot. */
  public static Optional<String> findIncompatibility(
      List<DeferredInput> storedInputs, StageNode<?> stage) {
    List<List<String>> storedNames =
        storedInputs.stream().map(input -> List.copyOf(input.getOriginNamesList())).toList();
    for (DeferredInput stored : storedInputs) {
      List<? extends StageInput<?, ?>> candidates =
          stage.inputs().stream()
              .filter(input -> listOriginNames(input).equals(stored.getOriginNamesList()))
              .toList();
      if (candidates.isEmpty()) {
        // Its source may have been renamed.
        candidates =
            stage.inputs().stream()
                .filter(input -> !storedNames.contains(listOriginNames(input)))
                .toList();
      }
      Optional<String> cause = findConversionError(stored, candidates);
      if (cause.isPresent()) {
        return cause;
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findConversionError(
      DeferredInput stored, List<? extends StageInput<?, ?>> candidates) {
    Schema schema = JobSchema.decodeSchema(stored.getSchema().toByteArray());
    String cause = "The stage has no input from " + stored.getOriginNamesList();
    for (StageInput<?, ?> input : candidates) {
      try {
        var _ = ValueConverter.createForEvent("the event", schema, input.codec().getSchema());
        return Optional.empty();
      } catch (IncompatibleSchemaException e) {
        cause = String.valueOf(e.getMessage());
      }
    }
    return Optional.of(cause);
  }

  private static List<String> listOriginNames(StageInput<?, ?> input) {
    return input.origins().nodeNames().stream().sorted().toList();
  }
}
