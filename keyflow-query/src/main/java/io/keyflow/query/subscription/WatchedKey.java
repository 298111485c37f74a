package io.keyflow.query.subscription;

import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.execution.Query;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One key of one view, and an event loop's subscriptions to it. Instances with the same view, key
 * and parameters are equal. Only {@code isChanged} is used by another thread.
 */
final class WatchedKey implements Comparable<WatchedKey> {
  final int viewIndex;
  final int keyGroup;
  final byte[] key;
  private final ReadOptions options;
  final Set<Subscription> subscriptions = LinkedHashSet.newLinkedHashSet(1);
  final AtomicBoolean isChanged = new AtomicBoolean();
  Runnable watchRemoval = () -> {};

  WatchedKey(Query query) {
    viewIndex = query.getRequestedViewIndex();
    keyGroup = query.getKeyGroup();
    key = Arrays.copyOf(query.getKey(), query.getKeyLength());
    options = query.getOptions();
  }

  void fillQuery(Query query) {
    query.setTarget(viewIndex, Unpooled.wrappedBuffer(key), 0, key.length);
    query.setOptions(options);
  }

  /** Returns the size of the key and the parameters, for the {@link SubscriptionBudget}. */
  int getSizeBytes() {
    return key.length + (int) (options.estimateHeapBytes() / 2);
  }

  /** Keeps a hash map fast if a client chooses keys that collide. */
  @Override
  public int compareTo(WatchedKey other) {
    int keyOrder = Arrays.compare(key, other.key);
    if (keyOrder != 0 || viewIndex != other.viewIndex) {
      return keyOrder != 0 ? keyOrder : Integer.compare(viewIndex, other.viewIndex);
    }
    return Arrays.compare(listParameters(), other.listParameters());
  }

  private String[] listParameters() {
    return options.parameters().entrySet().stream()
        .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
        .toArray(String[]::new);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WatchedKey watched && compareTo(watched) == 0;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(key);
  }
}
