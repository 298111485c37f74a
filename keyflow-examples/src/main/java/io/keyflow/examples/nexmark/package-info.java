/** The queries of the Nexmark benchmark. The entry point is {@link NexmarkJob}. */
@NullMarked
package io.keyflow.examples.nexmark;

import org.jspecify.annotations.NullMarked;
