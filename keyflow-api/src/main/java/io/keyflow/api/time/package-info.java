/** Event time, watermarks and the handling of late events. */
@NullMarked
package io.keyflow.api.time;

import org.jspecify.annotations.NullMarked;
