/**
 * What a node supplies to its query server. The entry point is {@link
 * io.keyflow.query.backend.QueryBackend}.
 */
@NullMarked
package io.keyflow.query.backend;

import org.jspecify.annotations.NullMarked;
