/**
 * Leases, attempt activation, the location registry and the messages that tell workers about them.
 */
@NullMarked
package io.keyflow.coordinator.ownership;

import org.jspecify.annotations.NullMarked;
