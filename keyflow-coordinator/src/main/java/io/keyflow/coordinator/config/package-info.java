/** The immutable inputs of a coordinator. */
@NullMarked
package io.keyflow.coordinator.config;

import org.jspecify.annotations.NullMarked;
