/**
 * Tools that drive and check a cluster from outside. The commands are in {@code
 * io.keyflow.bench.command}.
 */
@NullMarked
package io.keyflow.bench;

import org.jspecify.annotations.NullMarked;
