package io.keyflow.operators.held;

import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.ResubmittedOffsets;
import org.jspecify.annotations.Nullable;

/**
 * The source record from which a stored event derives.
 *
 * @param split the names that its split had when the event was stored. Null if the event derives
 *     from a timer, or if no split had the names that an earlier stage had stored
 * @param offset without the mark of a resubmitted record. It is {@link RecordLayout#STEP_OFFSET}
 *     for a pair that a step of a join has emitted
 * @param jobMillis the job time at which the record was read, or the timer fired
 * @param isPending whether the event awaits a call, and neither has failed nor follows a failure
 */
public record HeldEventOrigin(
    @Nullable RecordOrigin split,
    long offset,
    long jobMillis,
    boolean isResubmitted,
    boolean isPending) {
  static HeldEventOrigin of(HeldItem.Event event, boolean isPending) {
    return new HeldEventOrigin(
        event.origin(),
        ResubmittedOffsets.removeMark(event.sourceOffset()),
        event.sourceTimestamp(),
        ResubmittedOffsets.hasMark(event.sourceOffset()),
        isPending);
  }
}
