/**
 * The HTTP interface: routing, access control and the routes that every node has. A node adds its
 * own as {@link io.keyflow.query.http.HttpRoute}.
 */
@NullMarked
package io.keyflow.query.http;

import org.jspecify.annotations.NullMarked;
