/**
 * Internal: RESP3 connections on Netty. The entry point is {@link
 * io.keyflow.client.transport.NettyQueryTransport}.
 */
@NullMarked
package io.keyflow.client.transport;

import org.jspecify.annotations.NullMarked;
