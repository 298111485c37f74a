/**
 * Describes stored state, checks it against an upgraded job and converts it. The entry points are
 * {@link JobSchema} and {@link JobComparison}.
 */
@NullMarked
package io.keyflow.api.evolution;

import org.jspecify.annotations.NullMarked;
