/** Limits on the connections, memory and queueing time that clients can consume. */
@NullMarked
package io.keyflow.query.limits;

import org.jspecify.annotations.NullMarked;
