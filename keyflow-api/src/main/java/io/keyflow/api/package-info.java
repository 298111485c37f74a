/** The fluent API that defines a job. The entry points are {@link Job} and {@link JobBuilder}. */
@NullMarked
package io.keyflow.api;

import org.jspecify.annotations.NullMarked;
