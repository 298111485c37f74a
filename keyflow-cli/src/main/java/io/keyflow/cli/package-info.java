/** The {@code keyflow} command. The entry point is {@link io.keyflow.cli.KeyflowCommand}. */
@NullMarked
package io.keyflow.cli;

import org.jspecify.annotations.NullMarked;
