/** Benchmarks of one keyed operator and its store, without a cluster. */
@NullMarked
package io.keyflow.microbench.state;

import org.jspecify.annotations.NullMarked;
