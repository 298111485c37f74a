package io.keyflow.worker.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.CheckpointReader.ChainLink;
import io.keyflow.state.DetachedKeyGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Brings some key groups of one stage to one checkpoint. A key group that was loaded earlier gets
 * only the blocks that follow its last one; if that block is no longer in its chain, it starts
 * again.
 *
 * <p>Thread ownership: one blocking thread, which owns the earlier key groups too.
 */
final class LoadBatch {
  private final CheckpointReader reader;
  private final String stage;
  private final BitSet keyGroups;
  private final List<LoadedKeyGroup> earlierKeyGroups;
  private final Map<Integer, DetachedKeyGroup> states = new TreeMap<>();

  LoadBatch(
      CheckpointReader reader,
      String stage,
      BitSet keyGroups,
      List<LoadedKeyGroup> earlierKeyGroups) {
    this.reader = reader;
    this.stage = stage;
    this.keyGroups = keyGroups;
    this.earlierKeyGroups = earlierKeyGroups;
  }

  /** Returns all key groups of the batch, or frees all of them and throws. */
  List<LoadedKeyGroup> loadKeyGroups(IntFunction<DetachedKeyGroup> factory) throws IOException {
    earlierKeyGroups.forEach(earlier -> states.put(earlier.state().getKeyGroup(), earlier.state()));
    try {
      List<ChainLink> links = reader.resolveChains(stage, keyGroups);
      Map<Integer, String> lastObjectNames = new HashMap<>();
      links.forEach(
          link ->
              link.keyGroups().stream()
                  .forEach(keyGroup -> lastObjectNames.put(keyGroup, link.object().getName())));
      for (LoadedKeyGroup earlier : earlierKeyGroups) {
        if (!removeAppliedBlocks(links, earlier)) {
          states.remove(earlier.state().getKeyGroup());
          earlier.state().close();
        }
      }
      keyGroups.stream().forEach(keyGroup -> states.computeIfAbsent(keyGroup, factory::apply));
      for (ChainLink link : links) {
        applyBlocks(link);
      }
      long checkpointId = reader.getManifest().getCheckpointId();
      List<LoadedKeyGroup> loaded = new ArrayList<>();
      states.forEach(
          (keyGroup, state) ->
              loaded.add(
                  new LoadedKeyGroup(
                      state, checkpointId, lastObjectNames.getOrDefault(keyGroup, ""))));
      return loaded;
    } catch (IOException | RuntimeException e) {
      states.values().forEach(DetachedKeyGroup::close);
      throw e;
    }
  }

  /**
   * Removes from {@code links} the blocks that {@code earlier} has. Returns false if it is not on
   * the chain.
   */
  private static boolean removeAppliedBlocks(List<ChainLink> links, LoadedKeyGroup earlier) {
    int keyGroup = earlier.state().getKeyGroup();
    for (int index = 0; index < links.size(); index++) {
      ChainLink link = links.get(index);
      if (link.keyGroups().get(keyGroup)
          && link.object().getName().equals(earlier.lastObjectName())) {
        links.subList(0, index + 1).forEach(applied -> applied.keyGroups().clear(keyGroup));
        return true;
      }
    }
    return false;
  }

  private void applyBlocks(ChainLink link) throws IOException {
    if (!link.keyGroups().isEmpty()) {
      reader
          .getObjectReader(link.object())
          .readStateBlocks(
              stage,
              link.keyGroups(),
              (checkpointId, entry, content) ->
                  requireNonNull(states.get(entry.keyGroup()))
                      .applyBlock(checkpointId, content, 0, entry.rawSizeBytes()));
    }
  }
}
