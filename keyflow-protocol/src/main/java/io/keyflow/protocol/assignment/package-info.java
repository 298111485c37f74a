/** Compact encodings of key group sets and assignments, shared by coordinators and workers. */
@NullMarked
package io.keyflow.protocol.assignment;

import org.jspecify.annotations.NullMarked;
