/** Tumbling and sliding event-time windows. */
@NullMarked
package io.keyflow.api.window;

import org.jspecify.annotations.NullMarked;
