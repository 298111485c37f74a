/** The command that replaces the running job, and its client of the admin API. */
@NullMarked
package io.keyflow.cli.deploy;

import org.jspecify.annotations.NullMarked;
