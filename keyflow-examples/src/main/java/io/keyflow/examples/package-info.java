/** Example jobs over parcel scans. They depend only on the public API. */
@NullMarked
package io.keyflow.examples;

import org.jspecify.annotations.NullMarked;
