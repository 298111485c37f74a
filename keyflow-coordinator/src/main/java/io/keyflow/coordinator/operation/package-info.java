/**
 * The interfaces through which the admin API, savepoints and output publishing use the coordinator.
 */
@NullMarked
package io.keyflow.coordinator.operation;

import org.jspecify.annotations.NullMarked;
