package io.keyflow.worker.backup;

import io.keyflow.state.CopyLoader;
import java.util.List;

/**
 * The stages of one job, as the backups see them.
 *
 * @param stages by stage index
 */
public record BackupStages(String jobFingerprint, List<Stage> stages) {
  /**
   * One stage of the job.
   *
   * @param lineage equal for the stages of two jobs if the later one takes over the copies of the
   *     earlier one
   */
  public record Stage(Object lineage, CopyLoader loader) {}

  List<CopyLoader> listLoaders() {
    return stages.stream().map(Stage::loader).toList();
  }

  /** Returns the index of the stage that has the lineage of {@code stage}, or -1. */
  public int findStageIndex(Stage stage) {
    return stages.stream().map(Stage::lineage).toList().indexOf(stage.lineage());
  }
}
