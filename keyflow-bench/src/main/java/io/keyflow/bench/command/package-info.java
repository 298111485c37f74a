/** The commands {@code bench}, {@code demo}, {@code chaos} and {@code check}. */
@NullMarked
package io.keyflow.bench.command;

import org.jspecify.annotations.NullMarked;
