package io.keyflow.client.transport;

import io.netty.resolver.HostsFileEntriesProvider;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names through the JVM's resolver, with results that are at most a second old.
 *
 * <p>The JVM caches an address for 30 s and a failure for 10 s, and those settings belong to the
 * application. Its cache is case-sensitive, but host names are not (RFC 4343). So this class varies
 * the case of a name's letters with the time. See journal/partial-connectivity.md. Thread-safe.
 */
final class HostResolver {
  /** Name resolution blocks, so it must not run on an event loop. Idle threads terminate. */
  private static final Executor LOOKUP_THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("keyflow-resolver", true));

  /** Bounds the cache entries per host in a JVM that never expires them. */
  private static final int SPELLING_COUNT = 4096;

  /** Replaces the system's resolver. The JVM matches its names by case, so it is read directly. */
  private static final @Nullable String HOSTS_FILE = System.getProperty("jdk.net.hosts.file");

  private HostResolver() {}

  private static boolean isAddressLiteral(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  /** Returns the addresses, which carry the name {@code host}, or none if the host is unknown. */
  static CompletableFuture<List<InetAddress>> resolveHost(String host) {
    if (isAddressLiteral(host)) {
      return CompletableFuture.completedFuture(lookUpAddresses(host));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          List<InetAddress> addresses = lookUpCurrentAddresses(host);
          // An application's own resolver may be case-sensitive.
          return addresses.isEmpty() ? lookUpAddresses(host) : addresses;
        },
        LOOKUP_THREADS);
  }

  private static List<InetAddress> lookUpAddresses(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  private static List<InetAddress> lookUpCurrentAddresses(String host) {
    try {
      List<InetAddress> addresses = new ArrayList<>();
      for (InetAddress address :
          HOSTS_FILE == null
              ? lookUpWithNewSpelling(host)
              : readHostsFile(new File(HOSTS_FILE), host)) {
        addresses.add(InetAddress.getByAddress(host, address.getAddress()));
      }
      return addresses;
    } catch (IOException e) {
      return List.of();
    }
  }

  private static List<InetAddress> lookUpWithNewSpelling(String host) {
    long nowSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    return lookUpAddresses(varyCase(host, Math.floorMod(nowSeconds, SPELLING_COUNT)));
  }

  private static List<InetAddress> readHostsFile(File file, String host) throws IOException {
    HostsFileEntriesProvider entries = HostsFileEntriesProvider.parser().parse(file);
    String name = host.toLowerCase(Locale.ROOT);
    return entries
        .ipv4Entries()
        .getOrDefault(name, entries.ipv6Entries().getOrDefault(name, List.of()));
  }

  /** Converts a lower-case letter to upper case if its bit in {@code spellingIndex} is set. */
  static String varyCase(String host, int spellingIndex) {
    char[] characters = host.toCharArray();
    int remainingBits = spellingIndex;
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'a' && characters[index] <= 'z') {
        if ((remainingBits & 1) != 0) {
          characters[index] = Character.toUpperCase(characters[index]);
        }
        remainingBits >>= 1;
      }
    }
    return new String(characters);
  }
}
