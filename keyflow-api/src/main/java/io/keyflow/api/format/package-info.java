/** Conversion between a connector's bytes and a job's events. */
@NullMarked
package io.keyflow.api.format;

import org.jspecify.annotations.NullMarked;
