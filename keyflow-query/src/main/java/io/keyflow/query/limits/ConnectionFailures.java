package io.keyflow.query.limits;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CodecException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Closes failed connections without letting clients fill the log. */
public final class ConnectionFailures {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionFailures.class);

  private ConnectionFailures() {}

  /** Closes the connection. Resets and TLS errors are logged only at debug level. */
  public static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
    boolean causedByClient = cause instanceof IOException || cause instanceof CodecException;
    LOG.atLevel(causedByClient ? Level.DEBUG : Level.WARN)
        .setCause(cause)
        .log("Closing the query connection from {}", context.channel().remoteAddress());
    var _ = context.close();
  }
}
