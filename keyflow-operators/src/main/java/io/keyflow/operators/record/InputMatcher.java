package io.keyflow.operators.record;

import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.graph.StageInput;
import io.keyflow.api.graph.StageNode;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the input of a stage for an event that an earlier version of the job may have stored. An
 * upgrade can reorder, add and remove inputs, so their indexes do not identify them. Immutable.
 */
public final class InputMatcher {
  /** Follows the names of two inputs that differ only in their functions. */
  private static final String EQUAL_INPUTS_MARKER = "=";

  /** Separates an input's origins from the name that the job has given it. */
  private static final String NAME_SEPARATOR = "#";

  /** With a stored index, the name by which a job claims events that match no single input. */
  private static final String CLAIM_PREFIX = "input-";

  private final List<? extends StageInput<?, ?>> inputs;
  private final List<String> inputNames;

  public InputMatcher(StageNode<?> stage, String jobFingerprint) {
    inputs = stage.inputs();
    List<String> names = inputs.stream().map(InputMatcher::describeInput).toList();
    inputNames =
        hasRepeatedName(names) && hasEqualInputs()
            ? List.of(names.get(0), names.get(1), EQUAL_INPUTS_MARKER, jobFingerprint)
            : names;
  }

  /** Returns whether two inputs agree in their origins and in their type. */
  private boolean hasEqualInputs() {
    return inputs.size() == 2
        && inputs.get(0).origins().nodeNames().equals(inputs.get(1).origins().nodeNames())
        && getSchema(0).equals(getSchema(1));
  }

  /**
   * Returns, by input, the sources and stages that are directly before it, and its own name. If two
   * inputs agree in those and in their type, their order holds only within this job, so {@value
   * #EQUAL_INPUTS_MARKER} and the job's fingerprint follow.
   */
  public List<String> getInputNames() {
    return inputNames;
  }

  /** Returns, by input, the stored form of its events' schema. */
  public List<byte[]> encodeSchemas() {
    return inputs.stream().map(input -> JobSchema.encodeSchema(input.codec().getSchema())).toList();
  }

  /**
   * Like {@link #findInputIndex(int, List, String, Schema)}, for an event whose split may have
   * moved from {@code storedSource} to {@code presentSource}. A stored name can then denote another
   * input.
   */
  public int findInputIndex(
      int storedIndex,
      List<String> storedNames,
      String storedSource,
      @Nullable String presentSource,
      @Nullable Schema schema) {
    if (presentSource == null || presentSource.equals(storedSource)) {
      return findInputIndex(storedIndex, storedNames, presentSource, schema);
    }
    if (inputs.stream().anyMatch(input -> input.origins().sourceNames().contains(storedSource))) {
      List<String> swappedNames =
          storedNames.stream().map(name -> swapOrigins(name, storedSource, presentSource)).toList();
      return findInputIndex(storedIndex, swappedNames, presentSource, schema);
    }
    // The source may have taken that name, or shared its topic with a source that had it before.
    boolean wasNameTaken =
        storedNames.stream().anyMatch(name -> listOrigins(name).contains(presentSource));
    return findInputIndex(storedIndex, storedNames, presentSource, wasNameTaken ? null : schema);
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
    List<Integer> allIndexes = IntStream.range(0, inputs.size()).boxed().toList();
    if (storedNames.isEmpty()) {
      // An input of the same origin and type may be the remaining one of two equal inputs.
      return findClaimingInput(
          allIndexes,
          storedIndex,
          "The event belongs to input %d of a stage whose inputs a release before 0.2.1 did not record"
              .formatted(storedIndex));
    }
    String storedName = storedNames.get(storedIndex);
    if (storedName.contains(NAME_SEPARATOR)) {
      return findNamedInput(
              allIndexes, storedName.substring(storedName.lastIndexOf(NAME_SEPARATOR) + 1))
          .orElseThrow(() -> createMismatchError(storedIndex, storedName));
    }
    if (storedNames.indexOf(EQUAL_INPUTS_MARKER) == 2) {
      return storedNames.equals(inputNames)
          ? storedIndex
          : findClaimingInput(allIndexes, storedIndex, describeMismatch(storedIndex, storedName));
    }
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
        allIndexes.stream()
            .filter(hasName.or(index -> !storedNames.contains(inputNames.get(index))))
            .toList();
    boolean hasMatched = false;
    for (Predicate<Integer> criterion : criteria) {
      if (candidates.stream().anyMatch(criterion)) {
        candidates = candidates.stream().filter(criterion).toList();
        hasMatched = true;
      }
    }
    // Of two inputs with one origin, only the type tells whether the event's input is the one left.
    boolean mayBeOtherInput =
        hasRepeatedName(storedNames)
            && !hasRepeatedName(inputNames)
            && candidates.stream().noneMatch(index -> getSchema(index).equals(schema));
    if (candidates.size() == 1 && (hasMatched || storedNames.size() == 1) && !mayBeOtherInput) {
      return candidates.getFirst();
    }
    if (candidates.size() == 2) {
      return findClaimingInput(candidates, storedIndex, describeMismatch(storedIndex, storedName));
    }
    throw createMismatchError(storedIndex, storedName);
  }

  private int findClaimingInput(List<Integer> candidates, int storedIndex, String problem) {
    return findNamedInput(candidates, CLAIM_PREFIX + storedIndex)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "%s. Call withInputName(\"%s\") on the input that should receive it"
                        .formatted(problem, CLAIM_PREFIX + storedIndex)));
  }

  private Optional<Integer> findNamedInput(List<Integer> candidates, String name) {
    return candidates.stream().filter(index -> name.equals(inputs.get(index).name())).findFirst();
  }

  private IllegalStateException createMismatchError(int storedIndex, String storedName) {
    return new IllegalStateException(
        describeMismatch(storedIndex, storedName)
            + ". Apply it with a job that has the earlier inputs");
  }

  private String describeMismatch(int storedIndex, String storedName) {
    return "The event belongs to input %d (%s) of an earlier job, which matches no single one of the stage's inputs %s"
        .formatted(storedIndex, storedName, inputNames.subList(0, inputs.size()));
  }

  private static String describeInput(StageInput<?, ?> input) {
    return String.join(",", new TreeSet<>(input.origins().nodeNames()))
        + (input.name() == null ? "" : NAME_SEPARATOR + input.name());
  }

  private static List<String> listOrigins(String inputName) {
    return List.of(inputName.split(NAME_SEPARATOR, -1)[0].split(",", -1));
  }

  private static String swapOrigins(String inputName, String first, String second) {
    String origins =
        listOrigins(inputName).stream()
            .map(name -> name.equals(first) ? second : name.equals(second) ? first : name)
            .sorted()
            .collect(Collectors.joining(","));
    return origins
        + (inputName.contains(NAME_SEPARATOR)
            ? inputName.substring(inputName.indexOf(NAME_SEPARATOR))
            : "");
  }

  private static boolean hasRepeatedName(List<String> names) {
    return names.size() > 1 && names.get(0).equals(names.get(1));
  }

  private Schema getSchema(int inputIndex) {
    return inputs.get(inputIndex).codec().getSchema();
  }
}
