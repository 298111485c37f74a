/**
 * The {@code coordinator} and {@code worker} commands, which wire a node from its configuration.
 */
@NullMarked
package io.keyflow.cli.node;

import org.jspecify.annotations.NullMarked;
