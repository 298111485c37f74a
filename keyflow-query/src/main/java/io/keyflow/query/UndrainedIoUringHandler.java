package io.keyflow.query;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.uring.IoUringIoHandler;

/**
 * Netty's io_uring handler, without the drain of its ring before shutdown. The caller must close
 * every channel before it shuts the event loop down.
 *
 * <p>With that drain, Netty 4.2.21 corrupts the native heap on Linux 7.3. Remove this class when
 * {@code ServerLimitsTest} passes without it.
 */
final class UndrainedIoUringHandler extends ForwardingIoHandler {
  private UndrainedIoUringHandler(IoHandler delegate) {
    super(delegate);
  }

  static IoHandlerFactory createFactory() {
    IoHandlerFactory factory = IoUringIoHandler.newFactory();
    return executor -> new UndrainedIoUringHandler(factory.newHandler(executor));
  }

  @Override
  public void prepareToDestroy() {}
}
