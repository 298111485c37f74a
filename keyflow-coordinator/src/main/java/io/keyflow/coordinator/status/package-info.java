/** Immutable status records. The admin API renders them as JSON with snake_case names. */
@NullMarked
package io.keyflow.coordinator.status;

import org.jspecify.annotations.NullMarked;
