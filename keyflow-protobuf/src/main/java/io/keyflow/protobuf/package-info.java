/** Protocol Buffers formats, for the jars of jobs. */
@NullMarked
package io.keyflow.protobuf;

import org.jspecify.annotations.NullMarked;
