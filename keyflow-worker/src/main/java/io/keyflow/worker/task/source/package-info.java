/**
 * Reads splits, decodes their records and sends them to the first stage. The entry point is {@link
 * SourceTask}.
 */
@NullMarked
package io.keyflow.worker.task.source;

import org.jspecify.annotations.NullMarked;
