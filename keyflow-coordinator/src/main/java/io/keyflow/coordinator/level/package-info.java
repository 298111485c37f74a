/** Raising the feature level (V1). The entry point is {@link FeatureLevelController}. */
@NullMarked
package io.keyflow.coordinator.level;

import org.jspecify.annotations.NullMarked;
