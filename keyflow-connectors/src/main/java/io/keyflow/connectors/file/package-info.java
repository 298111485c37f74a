/** The JSON Lines file source. The entry point is {@link JsonLinesSource}. */
@NullMarked
package io.keyflow.connectors.file;

import org.jspecify.annotations.NullMarked;
