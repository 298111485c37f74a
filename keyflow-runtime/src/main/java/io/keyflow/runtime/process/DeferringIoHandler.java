package io.keyflow.runtime.process;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets an event loop wait for its tasks and timers alone, and poll its sockets when it wakes up.
 * Many messages then share one wake-up.
 *
 * <p>Thread ownership: the event loop, except for {@link #wakeup}.
 */
final class DeferringIoHandler implements IoHandler {
  private static final IoHandlerContext NON_BLOCKING =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final IoHandler delegate;
  private volatile @Nullable Thread parkedThread;
  private boolean isDeferring;

  DeferringIoHandler(IoHandler delegate) {
    this.delegate = delegate;
  }

  void setDeferring(boolean newIsDeferring) {
    isDeferring = newIsDeferring;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (!isDeferring) {
      return delegate.run(context);
    }
    parkedThread = Thread.currentThread();
    // A task that was queued before this check is seen, and the wake-up for a later one unparks.
    if (context.canBlock()) {
      LockSupport.parkNanos(this, context.delayNanos(System.nanoTime()));
    }
    parkedThread = null;
    return delegate.run(NON_BLOCKING);
  }

  @Override
  public void wakeup() {
    VarHandle.fullFence();
    Thread parked = parkedThread;
    if (parked == null) {
      delegate.wakeup();
    } else {
      LockSupport.unpark(parked);
    }
  }

  @Override
  public void initialize() {
    delegate.initialize();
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
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
