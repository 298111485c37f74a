/**
 * The immutable model of a job that the engine executes. Job authors create it through {@code
 * JobBuilder}.
 */
@NullMarked
package io.keyflow.api.graph;

import org.jspecify.annotations.NullMarked;
