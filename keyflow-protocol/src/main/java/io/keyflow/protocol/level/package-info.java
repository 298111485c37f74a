/** Feature levels (V1). The entry point is {@link FeatureLevels}. */
@NullMarked
package io.keyflow.protocol.level;

import org.jspecify.annotations.NullMarked;
