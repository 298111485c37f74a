package io.keyflow.query;

import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadWait;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Makes a node's reads of the keys that start with a prefix wait until {@link #endWait}. */
public final class FakeWait implements ReadWait {
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final Set<String> waitingKeys = ConcurrentHashMap.newKeySet();

  public FakeWait(FakeNode node, String keyPrefix) {
    node.setReadListener(
        key -> {
          if (key.startsWith(keyPrefix) && !end.isDone()) {
            waitingKeys.add(key);
            throw new ReadPendingException(this);
          }
        });
  }

  public int getWaitingKeyCount() {
    return waitingKeys.size();
  }

  public void endWait() {
    end.complete(null);
  }

  @Override
  public CompletableFuture<?> findPendingChange() {
    return end.isDone() ? null : end;
  }

  @Override
  public String describeCondition() {
    return "the test's condition";
  }
}
