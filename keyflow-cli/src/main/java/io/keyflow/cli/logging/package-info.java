/** The one point at which log lines are escaped. The entry point is {@link EscapingLogProvider}. */
@NullMarked
package io.keyflow.cli.logging;

import org.jspecify.annotations.NullMarked;
