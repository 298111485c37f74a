/**
 * Records the load and the incidents in the replicated state. The entry point is {@link
 * HistoryRecorder}.
 */
@NullMarked
package io.keyflow.coordinator.history;

import org.jspecify.annotations.NullMarked;
