package io.keyflow.cli.local;

import io.keyflow.cli.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds consecutive free loopback ports below Linux's ephemeral range. */
public final class PortAllocator {
  static final int PORTS_PER_NODE = 4;
  private static final int MIN_PORT = 20_000;
  private static final int MAX_PORT = 31_000;

  private PortAllocator() {}

  /**
   * Returns the first port of a free block at a random position, so that concurrent clusters rarely
   * collide.
   */
  public static int findFreeBlock() {
    return findFreeBlock(ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT));
  }

  static int findFreeBlock(int minPort) {
    return IntStream.range(minPort, 65_536 - PORTS_PER_NODE)
        .filter(port -> findUsedPort(port).isEmpty())
        .findFirst()
        .orElseThrow(() -> new CommandException("No free ports at or above " + minPort));
  }

  static boolean isBlockFree(LocalNode node) {
    return findUsedPort(node.getAddress().port()).isEmpty();
  }

  static void checkBlockIsFree(LocalNode node) {
    findUsedPort(node.getAddress().port())
        .ifPresent(
            port -> {
              throw new CommandException(
                  "Cannot start %s: port %d is in use. Stop the program that uses it, or start a new cluster with another --base-port."
                      .formatted(node.name(), port));
            });
  }

  private static OptionalInt findUsedPort(int firstPort) {
    return IntStream.range(firstPort, firstPort + PORTS_PER_NODE)
        .filter(port -> !canBind(port))
        .findFirst();
  }

  private static boolean canBind(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
