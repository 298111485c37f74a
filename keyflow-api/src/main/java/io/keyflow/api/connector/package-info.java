/**
 * Interfaces for sources, sinks and checkpoint stores. They work on bytes, and their methods may
 * block.
 */
@NullMarked
package io.keyflow.api.connector;

import org.jspecify.annotations.NullMarked;
