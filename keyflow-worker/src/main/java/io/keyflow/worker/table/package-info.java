/** A worker's copies of the job's reference tables. The entry point is {@link ReferenceTables}. */
@NullMarked
package io.keyflow.worker.table;

import org.jspecify.annotations.NullMarked;
