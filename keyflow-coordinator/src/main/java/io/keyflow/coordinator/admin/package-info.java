/** The admin HTTP API and the coordinator side of the query server. */
@NullMarked
package io.keyflow.coordinator.admin;

import org.jspecify.annotations.NullMarked;
