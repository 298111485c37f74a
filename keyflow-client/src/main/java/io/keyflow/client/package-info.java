/**
 * Reads the live state of a Keyflow job. The entry point is {@link
 * io.keyflow.client.KeyflowClient}.
 */
@NullMarked
package io.keyflow.client;

import org.jspecify.annotations.NullMarked;
