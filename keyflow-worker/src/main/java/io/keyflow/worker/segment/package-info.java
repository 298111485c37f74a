/**
 * A worker's segments: immutable objects in the checkpoint store, of which its disk is a cache
 * (K12, K13). Tasks and queries use {@link SegmentStore}, and {@link SegmentService} assembles it.
 */
@NullMarked
package io.keyflow.worker.segment;

import org.jspecify.annotations.NullMarked;
