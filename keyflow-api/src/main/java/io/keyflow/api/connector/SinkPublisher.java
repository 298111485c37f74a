package io.keyflow.api.connector;

import java.io.Closeable;
import java.io.IOException;

/**
 * Publishes the output of completed checkpoints. Calls never overlap, but may come from different
 * threads.
 */
public interface SinkPublisher extends Closeable {
  /**
   * Durably publishes all of this sink's records of one checkpoint, unless a publisher with the
   * same cluster ID and sink name has done so. That includes a deposed leader's publisher that runs
   * concurrently.
   *
   * <p>The caller publishes in ascending {@code checkpointId} order, may omit checkpoints without
   * records, and may resume from an ID that was already published. After an exception the outcome
   * is unknown: the caller closes this publisher and repeats the call on a new one.
   *
   * @throws RecordsRefusedException if particular records are the cause. The caller then repeats
   *     the call on this publisher, possibly without those records
   */
  void publish(long checkpointId, SinkBatch batch) throws IOException;

  /**
   * Keeps the publishers that were created earlier from committing. The caller invokes it before
   * the first {@link #publish}. A publisher that throws {@link RecordsRefusedException} needs it.
   */
  default void fenceEarlierPublishers() throws IOException {}

  /**
   * Makes sure that the sink has a durable record of its progress. The caller invokes it before
   * each {@link #publish}.
   *
   * @param checkpointId the last checkpoint whose output the caller is about to publish
   * @param mayBePublished whether an earlier call can have committed any of that output. If so, a
   *     missing record was lost, and this method must throw instead of creating one
   */
  default void preparePublication(long checkpointId, boolean mayBePublished) throws IOException {}

  /**
   * Returns the checkpoint ID up to which {@link #publish} skips all output, or -1 if the sink
   * keeps no such ID. The caller invokes it after {@link #fenceEarlierPublishers}, to avoid reused
   * IDs.
   */
  default long getLastPublishedId() {
    return -1;
  }

  @Override
  default void close() throws IOException {}
}
