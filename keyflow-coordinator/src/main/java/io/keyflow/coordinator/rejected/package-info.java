/**
 * Stores, lists, resubmissions and deletes rejected records. The entry point is {@link
 * io.keyflow.coordinator.rejected.RejectedRecordService}.
 */
@NullMarked
package io.keyflow.coordinator.rejected;

import org.jspecify.annotations.NullMarked;
