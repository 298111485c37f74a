/** Answers queries from live state while this worker is the leased owner. */
@NullMarked
package io.keyflow.worker.serving;

import org.jspecify.annotations.NullMarked;
