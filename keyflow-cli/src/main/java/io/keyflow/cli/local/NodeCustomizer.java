package io.keyflow.cli.local;

import io.keyflow.cli.Installation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Adjusts how a local cluster starts each process, for benchmarks and fault injection. */
public interface NodeCustomizer {
  /**
   * Returns the address that the node binds and advertises. Any other than loopback implies {@code
   * --insecure}.
   */
  default String getHost(String nodeName) {
    return "127.0.0.1";
  }

  /**
   * Returns a program that replaces itself by the JVM, with its arguments, such as {@code taskset
   * -c 0-7}.
   */
  default List<String> getCommandPrefix(LocalNode node) {
    return List.of();
  }

  /** Returns the distribution that the node runs. */
  default Path getHome(LocalNode node) {
    return Installation.getHome();
  }

  /**
   * Returns the number of a new cluster's brokers, each of which has a replica of the job's topics.
   */
  default int getBrokerCount() {
    return 1;
  }

  /** Returns JVM options that follow those in {@code conf}. */
  default List<String> getJvmOptions(LocalNode node) {
    List<String> options = new ArrayList<>();
    // The same rule as in bin/keyflow.
    if (node.role() == NodeRole.WORKER && Runtime.getRuntime().availableProcessors() <= 2) {
      options.add("@" + getHome(node).resolve("conf/small-worker.jvm"));
    }
    String userOptions = System.getenv().getOrDefault("KEYFLOW_JAVA_OPTIONS", "").strip();
    if (node.role() != NodeRole.KAFKA && !userOptions.isEmpty()) {
      options.addAll(List.of(userOptions.split("\\s+", -1)));
    }
    return options;
  }

  /** Returns the JVM options that select an ahead-of-time cache. */
  default List<String> getAotOptions(LocalNode node) {
    // The JVM does not start with both a cache and the options of class data sharing.
    return getJvmOptions(node).stream().anyMatch(option -> option.matches("(-Xshare|-XX:Shared).*"))
        ? List.of()
        : AotCache.getLoadingOptions(getHome(node), node.role());
  }

  /** Returns settings for this node alone; for Kafka, broker properties. */
  default Map<String, String> getSettings(LocalNode node) {
    return Map.of();
  }
}
