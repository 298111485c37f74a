/** What a job supplies to {@link io.keyflow.api.Stage#withIndex}. */
@NullMarked
package io.keyflow.api.index;

import org.jspecify.annotations.NullMarked;
