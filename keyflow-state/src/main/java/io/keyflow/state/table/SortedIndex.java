package io.keyflow.state.table;

import static io.keyflow.state.table.SortedNode.CAPACITY;
import static io.keyflow.state.table.SortedNode.getChild;
import static io.keyflow.state.table.SortedNode.getCount;
import static io.keyflow.state.table.SortedNode.getHeight;

import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import java.util.function.LongUnaryOperator;

/**
 * Orders the entries of one key group's sorted maps, in one B+ tree of {@link SortedNode}s for each
 * map that is not small. The trees are derived from the entries and never logged, so rollbacks,
 * backups and restores maintain them as events do.
 *
 * <p>Thread ownership: the key group's writer, inside a write section.
 *
 * <p>Invariant: before a leaf or one of its entries changes, moves or is freed, the leaf gets a
 * stamp that no leaf of the key group has had. A reader that finds the same stamp in two read
 * sections may therefore use what it copied between them (K1).
 */
final class SortedIndex {
  /** A map without a tree has at most this many entries, which a reader sorts itself. */
  static final int MAX_SMALL_MAP_SIZE = 8;

  private final KeyGroup group;
  private final EntryKey key;
  private final SortedSearch search;
  private long lastStamp;
  private long sizeBytes;

  /** An upper bound, which spares most relocations a visit of all entries. */
  private long maxNodeAddress;

  SortedIndex(KeyGroup group) {
    this.group = group;
    key = new EntryKey(group.getSchema());
    search = new SortedSearch(group.getSchema());
    // Other data in a freed leaf then does not resemble a stamp.
    lastStamp = (group.getSchema().getHashSeed() + group.getId() + 1) * 0x9E3779B97F4A7C15L;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Adds an entry that {@code map} has just linked. */
  void addEntry(MapField map, long rootEntry, long entry) {
    long tree = map.getTree(rootEntry);
    if (tree != Memory.NULL) {
      map.setTree(rootEntry, insertIntoTree(tree, rootEntry, entry));
    } else if (map.getSize(rootEntry) > MAX_SMALL_MAP_SIZE) {
      tree = allocateNode(0);
      long next = map.getFirstEntry(rootEntry);
      for (; next != Memory.NULL; next = MapField.getNextEntry(next)) {
        tree = insertIntoTree(tree, rootEntry, next);
      }
      map.setTree(rootEntry, tree);
    }
  }

  /** Removes an entry that {@code map} has just unlinked, and that is not yet freed. */
  void removeEntry(MapField map, long rootEntry, long entry) {
    long tree = map.getTree(rootEntry);
    if (tree == Memory.NULL) {
      return;
    }
    if (map.getSize(rootEntry) <= MAX_SMALL_MAP_SIZE / 2) {
      map.setTree(rootEntry, freeTree(tree));
      return;
    }
    selectEntry(rootEntry, entry);
    removeFromNode(tree);
    while (getHeight(tree) > 0 && getCount(tree) == 1) {
      long child = getChild(tree, 0);
      freeNode(tree);
      tree = child;
    }
    map.setTree(rootEntry, tree);
  }

  /**
   * Follows the move of any map's entry. If both addresses are equal, it announces that the value
   * is about to change.
   */
  void replaceEntry(long oldEntry, long entry) {
    key.loadFromEntry(entry);
    MapField map = group.getSchema().getMapField(key.getNamespace());
    if (!map.isSorted()) {
      return;
    }
    EntryKey rootKey = key.getRootKey();
    long tree = map.getTree(group.findEntry(rootKey));
    if (tree != Memory.NULL) {
      search.setEntry(key, rootKey.getLength(), oldEntry);
      replaceInNode(tree, entry);
    }
  }

  /** Moves the nodes below {@code relocationLimit}, as far as there is room. */
  void relocateTrees(long relocationLimit) {
    if (maxNodeAddress >= relocationLimit) {
      maxNodeAddress = 0;
      replaceTrees(tree -> relocateNode(tree, relocationLimit));
    }
  }

  /** Frees all nodes. The key group must still have its entries. */
  void clear() {
    replaceTrees(this::freeTree);
  }

  private void replaceTrees(LongUnaryOperator replacement) {
    if (sizeBytes == 0) {
      return;
    }
    MapField[] maps = group.getSchema().getShape(Entry.ROOT).getMapFields();
    group.forEachEntry(
        entry -> {
          for (MapField map : maps) {
            if (Entry.getKind(entry) == Entry.ROOT && map.getTree(entry) != Memory.NULL) {
              map.setTree(entry, replacement.applyAsLong(map.getTree(entry)));
            }
          }
        });
  }

  private void selectEntry(long rootEntry, long entry) {
    key.loadFromEntry(entry);
    search.setEntry(key, Entry.getKeyLength(rootEntry), entry);
  }

  /** Returns the tree's new root. */
  private long insertIntoTree(long tree, long rootEntry, long entry) {
    selectEntry(rootEntry, entry);
    long sibling = insertIntoNode(tree, entry, true);
    if (sibling == Memory.NULL) {
      return tree;
    }
    long root = allocateNode(getHeight(tree) + 1);
    SortedNode.setChild(root, 0, tree);
    SortedNode.setChild(root, 1, sibling);
    SortedNode.setCount(root, 2);
    return root;
  }

  /** Returns the new right sibling if the node was split, and otherwise the null address. */
  private long insertIntoNode(long node, long entry, boolean isRightmost) {
    int index = search.countItemsAtMost(node);
    if (getHeight(node) == 0) {
      renewStamp(node);
      return insertItem(node, index, entry, isRightmost);
    }
    int childIndex = Math.max(index - 1, 0);
    long child = getChild(node, childIndex);
    long sibling = insertIntoNode(child, entry, isRightmost && index == getCount(node));
    SortedNode.setChild(node, childIndex, child);
    return sibling == Memory.NULL
        ? Memory.NULL
        : insertItem(node, childIndex + 1, sibling, isRightmost);
  }

  /** {@code item} is the selected entry for a leaf, and otherwise a child. */
  private long insertItem(long node, int index, long item, boolean isRightmost) {
    if (getCount(node) < CAPACITY) {
      SortedNode.openGap(node, index);
      if (getHeight(node) == 0) {
        SortedNode.setEntry(node, index, search.getPrefix(), item);
      } else {
        SortedNode.setChild(node, index, item);
      }
      return Memory.NULL;
    }
    // Ascending keys, such as times, leave full nodes behind.
    int keptCount = isRightmost && index == CAPACITY ? CAPACITY : CAPACITY / 2;
    long sibling = allocateNode(getHeight(node));
    SortedNode.moveItems(node, keptCount, sibling);
    var _ =
        index < keptCount
            ? insertItem(node, index, item, false)
            : insertItem(sibling, index - keptCount, item, false);
    return sibling;
  }

  private void removeFromNode(long node) {
    int index = findSelectedItem(node);
    if (getHeight(node) == 0) {
      renewStamp(node);
      SortedNode.removeItem(node, index);
      return;
    }
    long child = getChild(node, index);
    removeFromNode(child);
    if (getCount(child) == 0) {
      SortedNode.removeItem(node, index);
      freeNode(child);
      return;
    }
    SortedNode.setChild(node, index, child);
    if (getCount(child) < CAPACITY / 3 && !tryMergeChildren(node, index - 1)) {
      var _ = tryMergeChildren(node, index);
    }
  }

  /** Merges the child at {@code leftIndex} and the next one, if both exist and fit one node. */
  private boolean tryMergeChildren(long node, int leftIndex) {
    if (leftIndex < 0 || leftIndex + 1 >= getCount(node)) {
      return false;
    }
    long left = getChild(node, leftIndex);
    long right = getChild(node, leftIndex + 1);
    if (getCount(left) + getCount(right) > CAPACITY) {
      return false;
    }
    renewStamp(left);
    renewStamp(right);
    SortedNode.moveItems(right, 0, left);
    SortedNode.removeItem(node, leftIndex + 1);
    freeNode(right);
    return true;
  }

  private void replaceInNode(long node, long entry) {
    int index = findSelectedItem(node);
    if (getHeight(node) == 0) {
      renewStamp(node);
      SortedNode.setEntry(node, index, search.getPrefix(), entry);
    } else {
      long child = getChild(node, index);
      replaceInNode(child, entry);
      SortedNode.setChild(node, index, child);
    }
  }

  private int findSelectedItem(long node) {
    int index = search.countItemsAtMost(node) - 1;
    if (index < 0
        || (getHeight(node) == 0 && search.compareEntry(SortedNode.getEntry(node, index)) != 0)) {
      throw new IllegalStateException("The tree of a sorted map lacks one of the map's entries");
    }
    return index;
  }

  private long relocateNode(long node, long relocationLimit) {
    int height = getHeight(node);
    for (int index = 0; height > 0 && index < getCount(node); index++) {
      SortedNode.setChild(node, index, relocateNode(getChild(node, index), relocationLimit));
    }
    long address = node;
    if (node >= relocationLimit) {
      renewStamp(node);
      address =
          Allocator.INSTANCE.relocateChunk(node, SortedNode.getSizeBytes(height), relocationLimit);
    }
    maxNodeAddress = Math.max(maxNodeAddress, address);
    return address;
  }

  /** Returns the null address. */
  private long freeTree(long node) {
    for (int index = 0; getHeight(node) > 0 && index < getCount(node); index++) {
      freeTree(getChild(node, index));
    }
    freeNode(node);
    return Memory.NULL;
  }

  private long allocateNode(int height) {
    int nodeBytes = SortedNode.getSizeBytes(height);
    long node = Allocator.INSTANCE.allocateChunk(nodeBytes);
    sizeBytes += nodeBytes;
    maxNodeAddress = Math.max(maxNodeAddress, node);
    renewStamp(node);
    SortedNode.initializeNode(node, height);
    return node;
  }

  private void freeNode(long node) {
    int nodeBytes = SortedNode.getSizeBytes(getHeight(node));
    renewStamp(node);
    sizeBytes -= nodeBytes;
    Allocator.INSTANCE.freeChunk(node, nodeBytes);
  }

  private void renewStamp(long node) {
    SortedNode.setStamp(node, ++lastStamp);
  }
}
