/**
 * Safety checks that run at every commit, deletion and answer. Each message names the violated
 * invariant.
 */
@NullMarked
package io.keyflow.tests.simulation.check;

import org.jspecify.annotations.NullMarked;
