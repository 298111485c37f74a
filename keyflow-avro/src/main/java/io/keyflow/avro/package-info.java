/** Avro formats, for the jars of jobs. */
@NullMarked
package io.keyflow.avro;

import org.jspecify.annotations.NullMarked;
