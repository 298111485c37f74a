package io.keyflow.worker.shuffle;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Arranges N workers in about √N rows. The first hop leads to the worker of the owner's row whose
 * column is nearest to the sender's, and the second hop along that row to the owner.
 *
 * <p>A worker's row and column follow from the position of its key groups, not from its index.
 * Survivors keep their key groups, so a recovery keeps nearly all connections.
 */
final class TwoHopTopology implements Topology {
  private final int[] rowByWorker;
  private final double[] columnByWorker;
  private final int[][] workersByRow;

  /** Creates the grid from each worker's position in [0, 1). */
  TwoHopTopology(double[] positions) {
    // A power of two, so that few changes of the worker count change the row count.
    int rowCount = Integer.highestOneBit((int) Math.sqrt(2.0 * positions.length));
    rowByWorker = new int[positions.length];
    columnByWorker = new double[positions.length];
    int[] rowSizes = new int[rowCount];
    for (int worker = 0; worker < positions.length; worker++) {
      int row = (int) (positions[worker] * rowCount);
      rowByWorker[worker] = row;
      columnByWorker[worker] = positions[worker] * rowCount - row;
      rowSizes[row]++;
    }
    workersByRow = new int[rowCount][];
    Arrays.setAll(workersByRow, row -> new int[rowSizes[row]]);
    for (int worker = positions.length - 1; worker >= 0; worker--) {
      int row = rowByWorker[worker];
      workersByRow[row][--rowSizes[row]] = worker;
    }
  }

  @Override
  public int getHopCount() {
    return 2;
  }

  @Override
  public int getReceiver(int hop, int sender, int owner) {
    return hop == 0 ? findRelay(sender, rowByWorker[owner]) : owner;
  }

  @Override
  public int[] listReceivers(int hop, int sender) {
    if (hop == 1) {
      return workersByRow[rowByWorker[sender]].clone();
    }
    return IntStream.range(0, workersByRow.length)
        .filter(row -> workersByRow[row].length > 0)
        .map(row -> findRelay(sender, row))
        .sorted()
        .toArray();
  }

  @Override
  public int[] listSenders(int hop, int receiver) {
    if (hop == 1) {
      return listReceivers(hop, receiver);
    }
    return IntStream.range(0, rowByWorker.length)
        .filter(sender -> findRelay(sender, rowByWorker[receiver]) == receiver)
        .toArray();
  }

  private int findRelay(int sender, int row) {
    if (rowByWorker[sender] == row) {
      return sender;
    }
    int relay = -1;
    double minDistance = Double.POSITIVE_INFINITY;
    for (int candidate : workersByRow[row]) {
      double difference = Math.abs(columnByWorker[candidate] - columnByWorker[sender]);
      double distance = Math.min(difference, 1 - difference);
      if (distance < minDistance) {
        minDistance = distance;
        relay = candidate;
      }
    }
    return relay;
  }
}
