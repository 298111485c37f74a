/**
 * The worker's side of the control protocol: coordinator connections, heartbeats and the attempt
 * lifecycle.
 */
@NullMarked
package io.keyflow.worker.control;

import org.jspecify.annotations.NullMarked;
