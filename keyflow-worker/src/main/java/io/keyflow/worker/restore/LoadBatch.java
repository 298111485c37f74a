package io.keyflow.worker.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.cache.CacheReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads some key groups of one stage from one checkpoint.
 *
 * <p>A chain has up to 64 objects. The next ones are prefetched concurrently while one is applied,
 * and large ones are streamed, as are the blocks that this worker's disk has (K12).
 *
 * <p>Thread ownership: its steps run one after another on the executor.
 */
final class LoadBatch {
  private static final long MAX_PREFETCHED_BYTES = 8 << 20;

  /** One thread applies a batch, and each batch costs a request for each object of its chains. */
  private static final long BATCH_BYTES = 64 << 20;

  private final CheckpointReader reader;
  private final CacheReader cache;
  private final StageSchema stage;
  private final BitSet keyGroups;
  private final Function<ReadQueue.Read, CompletableFuture<?>> readQueue;
  private final Map<Integer, DetachedKeyGroup> states = new TreeMap<>();
  private final List<ObjectRead> reads = new ArrayList<>();

  /** The checkpoint at which {@link #states} start, if they do not start empty. */
  private @Nullable CheckpointReader preloaded;

  LoadBatch(
      CheckpointReader reader,
      CacheReader cache,
      StageSchema stage,
      BitSet keyGroups,
      Function<ReadQueue.Read, CompletableFuture<?>> readQueue) {
    this.readQueue = readQueue;
    this.reader = reader;
    this.cache = cache;
    this.stage = stage;
    this.keyGroups = keyGroups;
  }

  /** Returns the number of key groups for a batch of {@code checkpoint}. */
  static int computeBatchSize(CheckpointReader checkpoint) {
    return Math.clamp(
        BATCH_BYTES * KeyGroups.COUNT / Math.max(1, checkpoint.getManifest().getStateBytes()),
        1,
        KeyGroups.COUNT);
  }

  /** Takes ownership of {@code loaded}, which may be of any checkpoint {@code source}. */
  void continueKeyGroups(CheckpointReader source, List<DetachedKeyGroup> loaded) {
    preloaded = source;
    loaded.forEach(state -> states.put(state.getKeyGroup(), state));
  }

  /** Completes with all key groups of the batch, or frees all of them and fails. */
  CompletableFuture<List<DetachedKeyGroup>> loadKeyGroups(
      Executor executor, IntFunction<DetachedKeyGroup> factory) {
    return CompletableFuture.supplyAsync(this::resolveChains, executor)
        .thenCompose(links -> planReads(links, executor))
        .thenCompose(_ -> readIndexes())
        .thenCompose(_ -> applyObjects(executor, factory))
        .thenApply(_ -> List.copyOf(states.values()))
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                states.values().forEach(DetachedKeyGroup::close);
              }
            },
            executor);
  }

  /** Returns the bytes that the finished batch has read from the store, or else from the disk. */
  long countReadBytes(boolean isFromStore) {
    return reads.stream()
        .filter(read -> read.readsStore() == isFromStore)
        .mapToLong(ObjectRead::getSizeBytes)
        .sum();
  }

  private List<ChainLink> resolveChains() {
    List<ChainLink> links = resolveChains(reader, keyGroups);
    if (preloaded != null) {
      var loaded = new BitSet();
      states.keySet().forEach(loaded::set);
      BitSet diverged = ChainPrefixes.removePrefixes(links, resolveChains(preloaded, loaded));
      diverged.stream().forEach(keyGroup -> requireNonNull(states.remove(keyGroup)).close());
    }
    return links.stream().filter(link -> !link.keyGroups().isEmpty()).toList();
  }

  private List<ChainLink> resolveChains(CheckpointReader source, BitSet selected) {
    return !selected.isEmpty() && isStageStored(source)
        ? source.resolveChains(stage.name(), selected)
        : List.of();
  }

  private CompletableFuture<?> planReads(List<ChainLink> links, Executor executor) {
    var copies = links.stream().map(link -> cache.openCopy(link.object())).toList();
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(
            () -> {
              for (int index = 0; index < links.size(); index++) {
                addReads(links.get(index), copies.get(index).resultNow());
              }
            },
            executor);
  }

  private void addReads(ChainLink link, Optional<CheckpointObjectReader> copy) {
    if (copy.isPresent()) {
      reads.add(
          ObjectRead.takeCopiedBlocks(
              copy.get(),
              stage.name(),
              link,
              failure -> cache.rejectCopy(link.object().getName(), failure)));
    }
    if (!link.keyGroups().isEmpty()) {
      reads.add(new ObjectRead(reader.getObjectReader(link.object()), stage.name(), link));
    }
  }

  /** A stage that a later job has added is empty, also if a dropped one had its name. */
  private boolean isStageStored(CheckpointReader source) {
    Optional<StageSchema> stored =
        JobSchema.fromBytes(source.getManifest().getJob().getSchema().toByteArray())
            .findStage(stage.name())
            .filter(stage::isSameStage);
    if (stored.isPresent() && !stage.continues(stored.get())) {
      throw new IllegalStateException(
          "The job's schema of stage '%s' does not continue the checkpoint's. `keyflow restore` derives it again"
              .formatted(stage.name()));
    }
    return stored.isPresent();
  }

  private CompletableFuture<?> readIndexes() {
    return CompletableFuture.allOf(
        reads.stream()
            .filter(ObjectRead::needsIndex)
            .map(read -> readQueue.apply(read::readIndex))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Each step of {@code applied} also waits for the previous one if either fails. */
  private CompletableFuture<?> applyObjects(
      Executor executor, IntFunction<DetachedKeyGroup> factory) {
    // Element n completes once n objects are applied.
    List<CompletableFuture<?>> applied = new ArrayList<>();
    applied.add(CompletableFuture.runAsync(() -> createKeyGroups(factory), executor));
    int windowStart = 0;
    long windowBytes = 0;
    for (ObjectRead read : reads) {
      CompletableFuture<?> ready = applied.getLast();
      windowBytes += getPrefetchedBytes(read);
      while (windowBytes > MAX_PREFETCHED_BYTES) {
        windowBytes -= getPrefetchedBytes(reads.get(windowStart++));
      }
      if (getPrefetchedBytes(read) > 0) {
        ready =
            CompletableFuture.allOf(
                ready,
                applied.get(windowStart).thenCompose(_ -> readQueue.apply(read::prefetchBlocks)));
      }
      applied.add(ready.thenRunAsync(() -> applyBlocks(read), executor));
    }
    return applied.getLast();
  }

  private static long getPrefetchedBytes(ObjectRead read) {
    return read.readsStore() && read.getSizeBytes() <= MAX_PREFETCHED_BYTES
        ? read.getSizeBytes()
        : 0;
  }

  private void createKeyGroups(IntFunction<DetachedKeyGroup> factory) {
    keyGroups.stream().forEach(keyGroup -> states.computeIfAbsent(keyGroup, factory::apply));
  }

  private void applyBlocks(ObjectRead read) {
    read.deliverBlocks(
        (checkpointId, entry, content) ->
            requireNonNull(states.get(entry.keyGroup()))
                .applyBlock(checkpointId, content, entry.rawSizeBytes()));
  }
}
