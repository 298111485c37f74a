/** A schema registry client and its record framing, for the jars of jobs. */
@NullMarked
package io.keyflow.registry;

import org.jspecify.annotations.NullMarked;
