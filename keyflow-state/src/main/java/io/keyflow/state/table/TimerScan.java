package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Visits the timers of several key groups in time order, up to a timestamp, without removing them.
 *
 * <p>Thread ownership: the writer of the key groups, which must not change them during the scan.
 */
public final class TimerScan {
  private record Node(long timestamp, KeyGroup group, int index) {}

  private final PriorityQueue<Node> nodes =
      new PriorityQueue<>(Comparator.comparingLong(Node::timestamp));
  private final int domain;
  private final long maxTimestamp;

  public TimerScan(int domain, long maxTimestamp) {
    this.domain = domain;
    this.maxTimestamp = maxTimestamp;
  }

  public void addKeyGroup(KeyGroup group) {
    addNode(group, 0);
  }

  public boolean hasNextTimer() {
    return !nodes.isEmpty();
  }

  /** Returns the key group of the next timer, which must exist. */
  public KeyGroup getNextKeyGroup() {
    return nodes.element().group();
  }

  /** Returns the entry of the next timer, or the null address, and moves past it. */
  public long takeNextTimer() {
    Node node = nodes.poll();
    if (node == null) {
      return Memory.NULL;
    }
    for (int child = 1; child <= TimerHeap.ARITY; child++) {
      addNode(node.group(), node.index() * TimerHeap.ARITY + child);
    }
    return node.group().getTimerHeap(domain).getEntry(node.index());
  }

  private void addNode(KeyGroup group, int index) {
    TimerHeap heap = group.getTimerHeap(domain);
    if (index < heap.getSize() && heap.getTimestamp(index) <= maxTimestamp) {
      nodes.add(new Node(heap.getTimestamp(index), group, index));
    }
  }
}
