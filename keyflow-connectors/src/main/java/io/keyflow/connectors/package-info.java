/** Built-in connectors. The entry point is {@link io.keyflow.connectors.Connectors}. */
@NullMarked
package io.keyflow.connectors;

import org.jspecify.annotations.NullMarked;
