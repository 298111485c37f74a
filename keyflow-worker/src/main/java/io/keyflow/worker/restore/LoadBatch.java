package io.keyflow.worker.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import io.keyflow.state.DetachedKeyGroup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads some key groups of one stage from one checkpoint.
 *
 * <p>A chain has up to 64 objects, and each costs two round trips. So indexes and small blocks are
 * read ahead concurrently; large blocks are streamed while they are applied.
 *
 * <p>Thread ownership: its steps run one after another on the executor.
 */
final class LoadBatch {
  private static final int READ_AHEAD_PARALLELISM = 8;
  private static final long READ_AHEAD_BYTES = 8 << 20;

  private final CheckpointReader reader;
  private final String stage;
  private final BitSet keyGroups;
  private final Map<Integer, DetachedKeyGroup> states = new TreeMap<>();
  private final List<ObjectRead> reads = new ArrayList<>();

  LoadBatch(CheckpointReader reader, String stage, BitSet keyGroups) {
    this.reader = reader;
    this.stage = stage;
    this.keyGroups = keyGroups;
  }

  /** Completes with all key groups of the batch, or frees all of them and fails. */
  CompletableFuture<List<DetachedKeyGroup>> loadKeyGroups(
      Executor executor, Supplier<IntFunction<DetachedKeyGroup>> factory) {
    return CompletableFuture.runAsync(this::planReads, executor)
        .thenCompose(_ -> readAhead(executor))
        .thenApplyAsync(_ -> applyBlocks(factory.get()), executor)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                states.values().forEach(DetachedKeyGroup::close);
              }
            },
            executor);
  }

  private void planReads() {
    for (ChainLink link : reader.resolveChains(stage, keyGroups)) {
      if (!link.keyGroups().isEmpty()) {
        reads.add(new ObjectRead(reader.getObjectReader(link.object()), stage, link.keyGroups()));
      }
    }
  }

  private CompletableFuture<?> readAhead(Executor executor) {
    Queue<ObjectRead> pending = new ConcurrentLinkedQueue<>(reads);
    Runnable task =
        () -> {
          for (ObjectRead read = pending.poll(); read != null; read = pending.poll()) {
            read.readAhead(READ_AHEAD_BYTES / reads.size());
          }
        };
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(task, executor))
            .limit(Math.min(READ_AHEAD_PARALLELISM, reads.size()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private List<DetachedKeyGroup> applyBlocks(IntFunction<DetachedKeyGroup> factory) {
    keyGroups.stream().forEach(keyGroup -> states.computeIfAbsent(keyGroup, factory::apply));
    for (ObjectRead read : reads) {
      read.deliverBlocks(
          (checkpointId, entry, content) ->
              requireNonNull(states.get(entry.keyGroup()))
                  .applyBlock(checkpointId, content, entry.rawSizeBytes()));
    }
    return List.copyOf(states.values());
  }
}
