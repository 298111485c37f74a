/** Tumbling, sliding and session windows. */
@NullMarked
package io.keyflow.api.window;

import org.jspecify.annotations.NullMarked;
