/**
 * The RESP2 and RESP3 interface: the read-only subset of Redis Cluster that stock clients need, and
 * the {@code KF.*} commands of the Java client.
 */
@NullMarked
package io.keyflow.query.resp;

import org.jspecify.annotations.NullMarked;
