package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;

/** Presents a location table as a Redis Cluster in which every worker is a primary. */
final class TopologyEncoder {
  private record Move(Endpoint source, Endpoint destination) {}

  private TopologyEncoder() {}

  /** Returns the 40 hexadecimal digits that identify the node at {@code address} to clients. */
  static String getNodeId(Endpoint address) {
    String digest = UUID.nameUUIDFromBytes(address.toString().getBytes(UTF_8)).toString();
    return digest.replace("-", "") + HexFormat.of().toHexDigits(address.port());
  }

  static void writeSlots(RespWriter writer, LocationTable table) {
    List<KeyGroupRange> ranges =
        table.getWorkers().stream()
            .flatMap(worker -> worker.ranges().stream())
            .sorted(Comparator.comparingInt(KeyGroupRange::start))
            .toList();
    writer.startArray(ranges.size());
    for (KeyGroupRange range : ranges) {
      Endpoint address = table.getOwner(range.start()).respAddress();
      writer.startArray(3).writeInteger(range.start()).writeInteger(range.end() - 1);
      writer
          .startArray(3)
          .writeBulkString(address.host())
          .writeInteger(address.port())
          .writeBulkString(getNodeId(address));
    }
  }

  static void writeShards(RespWriter writer, LocationTable table) {
    writer.startArray(table.getWorkers().size());
    for (WorkerLocation worker : table.getWorkers()) {
      writer.startMap(2).writeBulkString("slots").startArray(2 * worker.ranges().size());
      worker
          .ranges()
          .forEach(range -> writer.writeInteger(range.start()).writeInteger(range.end() - 1));
      Endpoint address = worker.respAddress();
      writer.writeBulkString("nodes").startArray(1).startMap(7);
      writer.writeBulkString("id").writeBulkString(getNodeId(address));
      writer.writeBulkString("port").writeInteger(address.port());
      writer.writeBulkString("ip").writeBulkString(address.host());
      writer.writeBulkString("endpoint").writeBulkString(address.host());
      writer.writeBulkString("role").writeBulkString("master");
      writer.writeBulkString("replication-offset").writeInteger(0);
      writer.writeBulkString("health").writeBulkString("online");
    }
  }

  /** Writes {@code CLUSTER NODES}. A node outside the table lists itself without slots. */
  static void writeNodes(RespWriter writer, LocationTable table, Endpoint ownAddress) {
    var lines = new StringBuilder();
    for (WorkerLocation worker : table.getWorkers()) {
      appendNode(lines, worker.respAddress(), ownAddress, table.getEpoch(), worker.ranges());
    }
    if (table.getWorkers().stream().noneMatch(worker -> worker.respAddress().equals(ownAddress))) {
      appendNode(lines, ownAddress, ownAddress, table.getEpoch(), List.of());
    }
    writer.writeBulkString(lines.toString());
  }

  static void writeInfo(RespWriter writer, LocationTable table) {
    writer.writeBulkString(
        String.join(
            "\r\n",
            "cluster_state:ok",
            "cluster_slots_assigned:" + KeyGroups.COUNT,
            "cluster_slots_ok:" + KeyGroups.COUNT,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:0",
            "cluster_known_nodes:" + table.getWorkers().size(),
            "cluster_size:" + table.getWorkers().size(),
            "cluster_current_epoch:" + table.getEpoch(),
            ""));
  }

  /**
   * Returns the push {@code SMIGRATED epoch [[source, destination, slots], ...]}, or empty if no
   * slot has moved. It omits IPv6 addresses, which redis-py and node-redis split at every colon.
   */
  static Optional<byte[]> encodeMigration(LocationTable previous, LocationTable table) {
    Map<Move, StringJoiner> slotsByMove = new LinkedHashMap<>();
    int end;
    for (int start = 0; start < KeyGroups.COUNT; start = end) {
      end = Math.min(findRangeEnd(previous, start), findRangeEnd(table, start));
      var move =
          new Move(previous.getOwner(start).respAddress(), table.getOwner(start).respAddress());
      if (!move.source.equals(move.destination)
          && !(move.source.host() + move.destination.host()).contains(":")) {
        slotsByMove
            .computeIfAbsent(move, _ -> new StringJoiner(","))
            .add(end - start == 1 ? Integer.toString(start) : start + "-" + (end - 1));
      }
    }
    if (slotsByMove.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        RespWriter.encode(
            true,
            writer -> {
              writer.startPush(3).writeSimpleString("SMIGRATED").writeInteger(table.getEpoch());
              writer.startArray(slotsByMove.size());
              slotsByMove.forEach(
                  (move, slots) ->
                      writer
                          .startArray(3)
                          .writeBulkString(formatAddress(move.source))
                          .writeBulkString(formatAddress(move.destination))
                          .writeBulkString(slots.toString()));
            }));
  }

  private static int findRangeEnd(LocationTable table, int keyGroup) {
    for (KeyGroupRange range : table.getOwner(keyGroup).ranges()) {
      if (range.start() <= keyGroup && keyGroup < range.end()) {
        return range.end();
      }
    }
    throw new IllegalStateException("The owner of key group " + keyGroup + " has no range for it");
  }

  private static void appendNode(
      StringBuilder lines,
      Endpoint address,
      Endpoint ownAddress,
      long epoch,
      List<KeyGroupRange> ranges) {
    lines.append(getNodeId(address)).append(' ').append(formatAddress(address)).append("@0 ");
    lines.append(address.equals(ownAddress) ? "myself,master" : "master");
    lines.append(" - 0 0 ").append(epoch).append(" connected");
    for (KeyGroupRange range : ranges) {
      lines.append(' ').append(range.start());
      if (range.size() > 1) {
        lines.append('-').append(range.end() - 1);
      }
    }
    lines.append('\n');
  }

  /** Formats an address as Redis does, without brackets around an IPv6 address. */
  static String formatAddress(Endpoint address) {
    return address.host() + ":" + address.port();
  }
}
