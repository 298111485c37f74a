/** Per-key state: descriptors that declare it, and handles that access it for the current key. */
@NullMarked
package io.keyflow.api.state;

import org.jspecify.annotations.NullMarked;
