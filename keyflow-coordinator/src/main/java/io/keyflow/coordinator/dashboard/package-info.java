/** The web dashboard: static files that poll the admin API. */
@NullMarked
package io.keyflow.coordinator.dashboard;

import org.jspecify.annotations.NullMarked;
