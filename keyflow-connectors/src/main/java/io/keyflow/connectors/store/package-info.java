/** The checkpoint stores: a shared file system and S3. */
@NullMarked
package io.keyflow.connectors.store;

import org.jspecify.annotations.NullMarked;
