/** The leader's use of source connectors: split discovery and offset reports for lag monitors. */
@NullMarked
package io.keyflow.coordinator.source;

import org.jspecify.annotations.NullMarked;
