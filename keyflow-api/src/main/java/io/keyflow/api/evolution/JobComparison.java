package io.keyflow.api.evolution;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * What happens to the stored state when a job replaces another. It reads no state, so it can run
 * before anything changes. Stages and states are matched by name.
 *
 * @param schema that of the new job, with the history of the stored one. Invalid if {@link
 *     #isRefused}
 */
public record JobComparison(JobSchema schema, List<Change> changes) {
  /** The effect of a change. */
  public enum Kind {
    /** A stage or a state starts empty. */
    ADDED,
    /** Stored values are converted when they are read. */
    CONVERTED,
    /** The contents of a stage, a state or a field are discarded. */
    DROPPED,
    /** The new job cannot run. */
    REFUSED,
    /** The previous job would be refused afterwards. */
    IRREVERSIBLE
  }

  /**
   * One difference.
   *
   * @param path {@code stage}, {@code stage/state} or {@code stage/state.field}
   */
  public record Change(Kind kind, String path, String description) {
    @Override
    public String toString() {
      return kind.name().toLowerCase(Locale.ROOT) + " " + path + ": " + description;
    }
  }

  public JobComparison {
    changes = List.copyOf(changes);
  }

  /**
   * Compares the schema of the stored state with a job's.
   *
   * @param declared the result of {@link JobSchema#of} for the new job. It may instead have the
   *     history of later jobs than the stored one, whose steps then permit further changes
   * @param stagesWithHeldEvents the names of the stored stages that have held keys
   */
  public static JobComparison compare(
      JobSchema stored, JobSchema declared, Removals removals, Set<String> stagesWithHeldEvents) {
    var forward = new SchemaEvolution(removals, stagesWithHeldEvents);
    JobSchema schema = forward.evolveJob(stored, declared);
    List<Change> changes = new ArrayList<>(forward.getChanges());
    if (changes.stream().noneMatch(change -> change.kind() == Kind.REFUSED)) {
      Set<String> addedPaths =
          changes.stream()
              .filter(change -> change.kind() == Kind.ADDED)
              .map(Change::path)
              .collect(toSet());
      var backward = new SchemaEvolution(new Removals(addedPaths, addedPaths), Set.of());
      var _ =
          backward.evolveJob(
              schema,
              new JobSchema(
                  stored.stages().stream().map(stage -> stage.withoutHistory(0)).toList()));
      backward.getChanges().stream()
          .filter(change -> change.kind() == Kind.REFUSED)
          .map(JobComparison::toIrreversible)
          .forEach(changes::add);
    }
    return new JobComparison(schema, changes);
  }

  public boolean isRefused() {
    return !listChanges(Kind.REFUSED).isEmpty();
  }

  public List<Change> listChanges(Kind kind) {
    return changes.stream().filter(change -> change.kind() == kind).toList();
  }

  /** Returns every cause of the refusal with its fix, or an empty string. */
  public String describeRefusal() {
    return listChanges(Kind.REFUSED).stream()
        .map(change -> "Cannot restore " + change.path() + ": " + change.description())
        .collect(joining(" "));
  }

  /**
   * Returns {@link #schema}.
   *
   * @throws IncompatibleSchemaException for the first refusal, if there is any
   */
  public JobSchema requireSchema() {
    if (isRefused()) {
      Change refusal = listChanges(Kind.REFUSED).getFirst();
      throw new IncompatibleSchemaException(refusal.path(), refusal.description());
    }
    return schema;
  }

  private static Change toIrreversible(Change refusal) {
    return new Change(
        Kind.IRREVERSIBLE,
        refusal.path(),
        "a return to the previous job would be refused: " + refusal.description());
  }
}
