/** The binary form of the records between tasks, and the writers of a job's edges. */
@NullMarked
package io.keyflow.operators.record;

import org.jspecify.annotations.NullMarked;
