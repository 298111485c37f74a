package io.keyflow.runtime.security;

import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the connections of one port between nodes that have not finished their handshake.
 *
 * <p>At the limit, the host with the most such connections loses its oldest. Refusing the new
 * connection instead would let silent connections lock out the nodes. Thread-safe.
 */
public final class PendingConnections {
  /** The time after which the listener must call {@link #closeIfPending}. */
  public static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  /** Lets 1,000 workers connect at the same time. */
  public static final int MAX_CAPACITY = 1024;

  private static final int MIN_CAPACITY = 32;
  private static final int DESCRIPTOR_LIMIT_DIVISOR = 32;

  private final Map<InetAddress, SequencedMap<InetSocketAddress, Runnable>> closeActionsByHost =
      new LinkedHashMap<>();
  private final int capacity;
  private int connectionCount;

  /** Derives the capacity from the process's descriptor limit. */
  public PendingConnections() {
    this(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? Math.clamp(
                system.getMaxFileDescriptorCount() / DESCRIPTOR_LIMIT_DIVISOR,
                MIN_CAPACITY,
                MAX_CAPACITY)
            : MAX_CAPACITY);
  }

  PendingConnections(int capacity) {
    this.capacity = capacity;
  }

  /** Registers an accepted connection. {@code closeAction} must not block. */
  public synchronized void addConnection(InetSocketAddress peer, Runnable closeAction) {
    closeIfPending(peer);
    if (connectionCount == capacity) {
      closeIfPending(
          Collections.max(closeActionsByHost.values(), Comparator.comparingInt(Map::size))
              .sequencedKeySet()
              .getFirst());
    }
    closeActionsByHost
        .computeIfAbsent(requireNonNull(peer.getAddress()), _ -> new LinkedHashMap<>())
        .put(peer, closeAction);
    connectionCount++;
  }

  /** Forgets a connection that has finished its handshake or has closed. */
  public synchronized void removeConnection(InetSocketAddress peer) {
    var _ = takeCloseAction(peer);
  }

  /**
   * Has no effect if a later connection from the same port has replaced that of {@code
   * closeAction}.
   */
  public synchronized void removeConnection(InetSocketAddress peer, Runnable closeAction) {
    var closeActions = closeActionsByHost.get(peer.getAddress());
    if (closeActions != null && closeAction.equals(closeActions.get(peer))) {
      removeConnection(peer);
    }
  }

  public synchronized void closeIfPending(InetSocketAddress peer) {
    takeCloseAction(peer).run();
  }

  private Runnable takeCloseAction(InetSocketAddress peer) {
    var closeActions = closeActionsByHost.get(peer.getAddress());
    Runnable closeAction = closeActions == null ? null : closeActions.remove(peer);
    if (closeAction == null) {
      return () -> {};
    }
    closeActionsByHost.remove(peer.getAddress(), Map.of());
    connectionCount--;
    return closeAction;
  }
}
