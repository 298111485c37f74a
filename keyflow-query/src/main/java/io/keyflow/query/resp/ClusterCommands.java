package io.keyflow.query.resp;

import static java.util.stream.Collectors.joining;

import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.TableEncoding;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Answers the topology commands from replies that are encoded once per table. Thread-safe. */
final class ClusterCommands {
  private final LocationService locations;
  private final TableEncoding<LocationTable, byte[]> slots =
      cacheReply(false, TopologyEncoder::writeSlots);
  private final TableEncoding<LocationTable, byte[]> resp2Shards =
      cacheReply(false, TopologyEncoder::writeShards);
  private final TableEncoding<LocationTable, byte[]> resp3Shards =
      cacheReply(true, TopologyEncoder::writeShards);
  private final TableEncoding<LocationTable, byte[]> binaryTable =
      cacheReply(false, (writer, table) -> writer.writeBulkBytes(table.encode()));
  private final TableEncoding<LocationTable, byte[]> nodes;

  ClusterCommands(LocationService locations) {
    this.locations = locations;
    this.nodes =
        cacheReply(
            false,
            (writer, table) ->
                TopologyEncoder.writeNodes(writer, table, locations.getRespAddress()));
  }

  void executeJoining(RespWriter writer) {
    writer.writeBulkString(
        locations.getJoiningWorkers().stream().map(Endpoint::toString).collect(joining(" ")));
  }

  void executeCluster(RespRequest request, RespWriter writer) {
    String subcommand = request.getKeyword(1);
    if (subcommand.equals("KEYSLOT") && request.getArgumentCount() == 3) {
      writer.writeInteger(request.getKeyGroup(2));
      return;
    }
    switch (subcommand) {
      case "SLOTS" -> writeTable(writer, slots);
      case "SHARDS" -> writeTable(writer, writer.isResp3() ? resp3Shards : resp2Shards);
      case "NODES" -> writeTable(writer, nodes);
      case "MYID" -> writer.writeBulkString(TopologyEncoder.getNodeId(locations.getRespAddress()));
      case "INFO" -> writeInfo(writer, locations.getCurrentTable());
      default ->
          writer.writeError(
              "ERR",
              "unknown subcommand. CLUSTER supports SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT key.");
    }
  }

  void executeLocations(RespWriter writer) {
    writeTable(writer, binaryTable);
  }

  void executeCoordinators(RespWriter writer) {
    CoordinatorAddresses coordinators = locations.getCoordinators();
    if (coordinators == null) {
      writer.writeError("CLUSTERDOWN", LocationService.NO_COORDINATORS_MESSAGE);
    } else {
      writer.writeBulkString(coordinators.toString());
    }
  }

  private void writeTable(RespWriter writer, TableEncoding<LocationTable, byte[]> encoding) {
    LocationTable table = locations.lookUpTable();
    if (table == null) {
      writer.writeError("CLUSTERDOWN", LocationService.ISOLATED_MESSAGE);
    } else {
      writer.writeEncoded(encoding.encode(table));
    }
  }

  private static void writeInfo(RespWriter writer, @Nullable LocationTable table) {
    if (table == null) {
      writer.writeBulkString("cluster_state:fail\r\n");
    } else {
      TopologyEncoder.writeInfo(writer, table);
    }
  }

  private static TableEncoding<LocationTable, byte[]> cacheReply(
      boolean resp3, BiConsumer<RespWriter, LocationTable> encoder) {
    return new TableEncoding<>(
        table -> RespWriter.encode(resp3, writer -> encoder.accept(writer, table)));
  }
}
