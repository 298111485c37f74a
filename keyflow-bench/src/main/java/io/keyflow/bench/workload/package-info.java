/**
 * The seeded parcel workload. The entry point is {@link ScanModel}. Shares no code with the parcel
 * job, so that it can serve as the job's oracle.
 */
@NullMarked
package io.keyflow.bench.workload;

import org.jspecify.annotations.NullMarked;
