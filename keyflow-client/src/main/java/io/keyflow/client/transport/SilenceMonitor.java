package io.keyflow.client.transport;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a connection whose pending commands get no reply. The router leaves a lost worker much
 * sooner, but would use the connection again when the worker returns.
 *
 * <p>After an outage, TCP waits for up to as long again before it retransmits. A slow view is
 * silent too, so a connection ends early only if the node's kernel does not answer a probe either.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // No task can fail.
final class SilenceMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 500;
  private static final long PROBE_DELAY_MILLIS = 1_000;
  private static final long MAX_SILENCE_MILLIS = 15_000;

  private final EventLoop eventLoop;
  private final BooleanSupplier hasPendingCommands;
  private final Consumer<String> closeAction;
  private @Nullable InetSocketAddress remoteAddress;
  private long silentMillis;
  private @Nullable Future<?> nextCheck;
  private boolean isProbing;

  SilenceMonitor(
      EventLoop eventLoop, BooleanSupplier hasPendingCommands, Consumer<String> closeAction) {
    this.eventLoop = eventLoop;
    this.hasPendingCommands = hasPendingCommands;
    this.closeAction = closeAction;
  }

  void setRemoteAddress(InetSocketAddress address) {
    remoteAddress = address;
  }

  /** Records a socket read, so that a large reply on a slow network does not count as silence. */
  void recordRead() {
    silentMillis = 0;
    if (nextCheck != null && !hasPendingCommands.getAsBoolean()) {
      nextCheck.cancel(false); // A timely reply causes no later wake-up.
      nextCheck = null;
    }
  }

  void scheduleCheck() {
    if (nextCheck == null) {
      nextCheck =
          eventLoop.schedule(this::checkSilence, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkSilence() {
    nextCheck = null;
    if (!hasPendingCommands.getAsBoolean()) {
      return;
    }
    scheduleCheck();
    silentMillis += CHECK_INTERVAL_MILLIS;
    InetSocketAddress address = remoteAddress;
    if (silentMillis > MAX_SILENCE_MILLIS) {
      closeAction.accept("no reply for " + MAX_SILENCE_MILLIS / 1_000 + " s");
    } else if (silentMillis >= PROBE_DELAY_MILLIS && address != null) {
      closeIfAddressChanged(address);
      closeIfUnreachable(address);
    }
  }

  /** A node that returns at another address cannot reset the connections to its previous one. */
  private void closeIfAddressChanged(InetSocketAddress address) {
    HostResolver.resolveHost(address.getHostString())
        .thenAcceptAsync(
            addresses -> {
              if (!addresses.isEmpty() && !addresses.contains(address.getAddress())) {
                closeAction.accept("the host's address has changed");
              }
            },
            eventLoop);
  }

  private void closeIfUnreachable(InetSocketAddress address) {
    if (!isProbing) {
      isProbing = true;
      // Netty reports a failure to create the socket on another thread.
      Connector.probeAddress(eventLoop, address)
          .addListener(result -> eventLoop.execute(() -> finishProbe(result.cause())));
    }
  }

  private void finishProbe(@Nullable Throwable failure) {
    isProbing = false;
    if ((failure instanceof ConnectTimeoutException || failure instanceof NoRouteToHostException)
        && silentMillis >= PROBE_DELAY_MILLIS) {
      closeAction.accept("the node's machine does not answer");
    }
  }
}
