package io.keyflow.api.evolution;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How to restore a checkpoint into a possibly upgraded job, by stage index. Stage indexes do not
 * change.
 */
public record JobMigration(List<StageMigration> stages) {
  public JobMigration {
    stages = List.copyOf(stages);
  }

  /**
   * Compares the stored schema with the job. It reads no state, so it can run before anything
   * changes.
   *
   * @throws IncompatibleSchemaException if the state cannot be converted
   */
  public static JobMigration plan(JobSchema stored, JobSchema current) {
    List<String> storedNames = stored.stages().stream().map(StageSchema::name).toList();
    List<String> currentNames = current.stages().stream().map(StageSchema::name).toList();
    if (!storedNames.equals(currentNames)) {
      throw new IncompatibleSchemaException(
          "the job",
          "its stages are %s, but the stored stages are %s. Keep the names and order of the stages."
              .formatted(currentNames, storedNames));
    }
    return new JobMigration(
        IntStream.range(0, storedNames.size())
            .mapToObj(
                index ->
                    StageMigration.plan(stored.stages().get(index), current.stages().get(index)))
            .toList());
  }

  /** Returns whether all stored bytes are valid as they are. */
  public boolean isIdentity() {
    return stages.stream().allMatch(StageMigration::isIdentity);
  }
}
