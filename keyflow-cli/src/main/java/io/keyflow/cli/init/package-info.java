/**
 * The {@code init} command, which writes a secured cluster's configuration, certificates and
 * tokens.
 */
@NullMarked
package io.keyflow.cli.init;

import org.jspecify.annotations.NullMarked;
