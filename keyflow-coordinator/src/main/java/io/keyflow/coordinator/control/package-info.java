/** The workers' control connections, which outlive leadership terms. */
@NullMarked
package io.keyflow.coordinator.control;

import org.jspecify.annotations.NullMarked;
