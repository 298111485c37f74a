package io.keyflow.testsupport.runtime;

import io.keyflow.runtime.security.PendingConnections;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Opens more silent connections to a loopback port between nodes than the port may keep. */
public final class SilentConnections {
  private SilentConnections() {}

  /**
   * Throws unless the first connection is closed before its handshake timeout. Then runs {@code
   * action} while the port is at its limit.
   */
  public static void assertBounded(int port, Runnable action) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= PendingConnections.MAX_CAPACITY) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      sockets
          .getFirst()
          .setSoTimeout((int) PendingConnections.HANDSHAKE_TIMEOUT.toMillis() * 3 / 4);
      var _ = sockets.getFirst().getInputStream().readAllBytes();
      action.run();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
