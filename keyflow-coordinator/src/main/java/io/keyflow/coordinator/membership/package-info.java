/** The leader's knowledge of worker processes: admission, latest reports and liveness. */
@NullMarked
package io.keyflow.coordinator.membership;

import org.jspecify.annotations.NullMarked;
