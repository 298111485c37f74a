/** The boundary between the deterministic coordinator and the consensus implementation. */
@NullMarked
package io.keyflow.coordinator.log;

import org.jspecify.annotations.NullMarked;
