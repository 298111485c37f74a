/**
 * Tests jobs without a cluster, on the production operators and state store. The entry point is
 * {@link JobHarness}.
 */
@NullMarked
package io.keyflow.testkit;

import org.jspecify.annotations.NullMarked;
