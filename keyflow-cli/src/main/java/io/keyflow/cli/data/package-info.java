/** The {@code produce} and {@code get} commands. */
@NullMarked
package io.keyflow.cli.data;

import org.jspecify.annotations.NullMarked;
