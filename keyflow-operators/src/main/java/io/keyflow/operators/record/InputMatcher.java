package io.keyflow.operators.record;

import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the input of a stage for an event that an earlier version of the job may have stored. An
 * upgrade can reorder, add and remove inputs, so their indexes do not identify them. Immutable.
 */
public final class InputMatcher {
  /** Follows the names of two inputs that differ only in their functions. */
  private static final String EQUAL_INPUTS_MARKER = "=";

  private final List<? extends StageInput<?, ?>> inputs;
  private final List<String> inputNames;

  public InputMatcher(StageNode<?> stage) {
    inputs = stage.inputs();
    List<String> names =
        inputs.stream()
            .map(input -> String.join(",", new TreeSet<>(input.origins().nodeNames())))
            .toList();
    inputNames =
        hasRepeatedName(names) && getSchema(0).equals(getSchema(1))
            ? List.of(names.get(0), names.get(1), EQUAL_INPUTS_MARKER)
            : names;
  }

  /**
   * Returns, by input, the names of the sources and stages that are directly before it. If two
   * inputs agree in those and in their type, {@value #EQUAL_INPUTS_MARKER} follows.
   */
  public List<String> getInputNames() {
    return inputNames;
  }

  /** Returns, by input, the stored form of its events' schema. */
  public List<byte[]> encodeSchemas() {
    return inputs.stream().map(input -> JobSchema.encodeSchema(input.codec().getSchema())).toList();
  }

  /**
   * Returns the present index of an event's input.
   *
   * @param storedNames {@link #getInputNames} when the event was stored, or empty if unknown
   * @param sourceName the source from which the event derives, or null
   * @param schema the event's type, or null if unknown
   * @throws IllegalStateException if no input is known to be the event's
   */
  public int findInputIndex(
      int storedIndex,
      List<String> storedNames,
      @Nullable String sourceName,
      @Nullable Schema schema) {
    String storedName = storedNames.isEmpty() ? null : storedNames.get(storedIndex);
    Predicate<Integer> hasName = index -> inputNames.get(index).equals(storedName);
    List<Predicate<Integer>> criteria =
        List.of(
            hasName,
            index ->
                sourceName != null
                    && inputs.get(index).origins().sourceNames().contains(sourceName),
            index -> getSchema(index).equals(schema),
            index ->
                schema != null
                    && schema.kind() == Schema.Kind.RECORD
                    && getSchema(index).names().containsAll(schema.names()));
    List<Integer> candidates =
        IntStream.range(0, inputs.size())
            .boxed()
            .filter(hasName.or(index -> !storedNames.contains(inputNames.get(index))))
            .toList();
    boolean hasMatched = false;
    for (Predicate<Integer> criterion : criteria) {
      if (candidates.stream().anyMatch(criterion)) {
        candidates = candidates.stream().filter(criterion).toList();
        hasMatched = true;
      }
    }
    boolean wereInputsEqual = storedNames.indexOf(EQUAL_INPUTS_MARKER) == 2;
    // Of two inputs with one origin, only the type tells whether the event's input is the one left.
    boolean mayBeOtherInput =
        hasRepeatedName(storedNames)
            && !hasRepeatedName(inputNames)
            && candidates.stream().noneMatch(index -> getSchema(index).equals(schema));
    if (candidates.size() == 1
        && (hasMatched || storedNames.size() == 1)
        && !wereInputsEqual
        && !mayBeOtherInput) {
      return candidates.getFirst();
    }
    // Two inputs with one origin and one type differ only in their functions, which may change.
    boolean areCandidatesEqual =
        candidates.size() == 2 && (schema == null || getSchema(0).equals(getSchema(1)));
    if (hasRepeatedName(inputNames)
        && (storedNames.isEmpty() || hasRepeatedName(storedNames))
        && (areCandidatesEqual || wereInputsEqual)) {
      return storedIndex;
    }
    throw new IllegalStateException(
        "The event belongs to input %d%s of an earlier job, which matches no single one of the stage's inputs %s. Apply it with a job that has the earlier inputs"
            .formatted(
                storedIndex,
                storedName == null ? "" : " (" + storedName + ")",
                inputNames.subList(0, inputs.size())));
  }

  private static boolean hasRepeatedName(List<String> names) {
    return names.size() > 1 && names.get(0).equals(names.get(1));
  }

  private Schema getSchema(int inputIndex) {
    return inputs.get(inputIndex).codec().getSchema();
  }
}
