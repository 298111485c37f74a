package io.keyflow.operators.view;

import io.keyflow.state.table.ReadPrefetcher;

/**
 * Loads the state of several keys into the cache together, before their views are read.
 *
 * <p>Thread ownership: one reader thread.
 */
public final class ViewPrefetcher {
  private final ReadPrefetcher prefetcher = new ReadPrefetcher();

  public void addKey(ViewReader reader, int keyGroup, byte[] key, int keyLength) {
    reader.addPrefetchKey(prefetcher, keyGroup, key, keyLength);
  }

  public void prefetchKeys() {
    prefetcher.prefetchKeys();
  }
}
