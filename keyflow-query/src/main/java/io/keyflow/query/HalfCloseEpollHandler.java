package io.keyflow.query;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.util.concurrent.ThreadAwareExecutor;

/**
 * Netty's epoll handler, with a workaround for clients that shut down their output.
 *
 * <p>Netty 4.2.21 deletes a descriptor whose interest set becomes empty, and fails with {@code
 * ENOENT} when it next waits for writability, which drops the remaining replies. This handler
 * submits {@code EPOLLET} alone instead of the empty set: the descriptor stays registered, and a
 * hang-up wakes the loop only once. Remove it when {@code RespServerTest} passes without it.
 */
final class HalfCloseEpollHandler implements IoHandler {
  private final IoHandler delegate;

  private HalfCloseEpollHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  static IoHandlerFactory createFactory() {
    IoHandlerFactory factory = EpollIoHandler.newFactory();
    return new IoHandlerFactory() {
      @Override
      public IoHandler newHandler(ThreadAwareExecutor executor) {
        return new HalfCloseEpollHandler(factory.newHandler(executor));
      }

      @Override
      public boolean isChangingThreadSupported() {
        return factory.isChangingThreadSupported();
      }
    };
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(delegate.register(handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private record Registration(IoRegistration delegate) implements IoRegistration {
    @Override
    public long submit(IoOps interestSet) {
      return delegate.submit(
          ((EpollIoOps) interestSet).value() == 0 ? EpollIoOps.EPOLLET : interestSet);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares this signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }
}
