/** Commands and a client for the coordinators' admin API. */
@NullMarked
package io.keyflow.cli.admin;

import org.jspecify.annotations.NullMarked;
