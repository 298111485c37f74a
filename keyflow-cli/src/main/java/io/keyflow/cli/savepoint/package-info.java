/** The commands that write, inspect and restore savepoints and checkpoints. */
@NullMarked
package io.keyflow.cli.savepoint;

import org.jspecify.annotations.NullMarked;
