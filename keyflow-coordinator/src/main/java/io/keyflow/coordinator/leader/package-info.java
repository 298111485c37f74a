/** The control loop of one leadership term, and its access to time, the log and blocking calls. */
@NullMarked
package io.keyflow.coordinator.leader;

import org.jspecify.annotations.NullMarked;
