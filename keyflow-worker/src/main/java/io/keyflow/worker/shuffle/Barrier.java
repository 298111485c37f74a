package io.keyflow.worker.shuffle;

/**
 * Separates the records that a checkpoint reflects from those that it does not.
 *
 * @param sourceTime the time on which TTL runs (K6), merged over everything upstream
 */
public record Barrier(long checkpointId, long baseCheckpointId, Watermark sourceTime)
    implements StreamElement {

  public Barrier withSourceTime(Watermark newSourceTime) {
    return new Barrier(checkpointId, baseCheckpointId, newSourceTime);
  }
}
