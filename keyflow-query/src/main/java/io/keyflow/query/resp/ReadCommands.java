package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.routing.NodeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** The commands that read state. Confined to one event loop; an answer allocates nothing. */
final class ReadCommands {
  private static final int KEY_INDEX = 1;
  private static final int VIEW_INDEX = 2;
  private static final int CLUSTER_ID_INDEX = 3;

  private final QueryExecutor executor;
  private final LocationService locations;
  private String clusterId = "";
  private ByteBuf encodedClusterId = Unpooled.EMPTY_BUFFER;

  ReadCommands(QueryExecutor executor, LocationService locations) {
    this.executor = executor;
    this.locations = locations;
  }

  /** {@code GET key} and {@code HGET key view}. */
  void executeGet(RespRequest request, RespWriter writer) {
    writeOutcome(executeQuery(request), writer);
  }

  /**
   * {@code KF.GET key view cluster-id}: like {@code HGET}, but a redirect or a refusal is the
   * node's status, which tells the client whether its location table is outdated.
   */
  void executeKeyflowGet(RespRequest request, RespWriter writer) {
    if (!isForThisCluster(request)) {
      writer.writeSimpleString(locations.getStatus().toString());
      return;
    }
    Outcome outcome = executeQuery(request);
    switch (outcome) {
      case FOUND, ABSENT, INVALID, FAILED -> writeOutcome(outcome, writer);
      case REDIRECTED, RECOVERING, ISOLATED, OVERLOADED -> {
        NodeStatus status = locations.getStatus();
        if (outcome == Outcome.OVERLOADED && status.hasTable()) {
          status =
              new NodeStatus(NodeStatus.State.OVERLOADED, status.attempt(), status.clusterId());
        }
        writer.writeSimpleString(status.toString());
      }
    }
  }

  private Outcome executeQuery(RespRequest request) {
    ByteBuf buffer = request.getBuffer();
    int viewIndex =
        request.getArgumentCount() > VIEW_INDEX
            ? executor.findView(
                buffer, request.getOffset(VIEW_INDEX), request.getLength(VIEW_INDEX))
            : QueryExecutor.DEFAULT_VIEW_INDEX;
    return executor.executeQuery(
        viewIndex, buffer, request.getOffset(KEY_INDEX), request.getLength(KEY_INDEX));
  }

  private void writeOutcome(Outcome outcome, RespWriter writer) {
    switch (outcome) {
      case FOUND, ABSENT -> writer.writeEnvelope(executor.getEnvelope());
      case REDIRECTED ->
          writer.writeError(
              "MOVED",
              executor.getKeyGroup()
                  + " "
                  + TopologyEncoder.formatAddress(executor.getOwner().respAddress()));
      case RECOVERING, OVERLOADED -> writer.writeError("TRYAGAIN", executor.getErrorMessage());
      case ISOLATED -> writer.writeError("CLUSTERDOWN", executor.getErrorMessage());
      case INVALID, FAILED -> writer.writeError("ERR", executor.getErrorMessage());
    }
  }

  private boolean isForThisCluster(RespRequest request) {
    String currentId = locations.getClusterId();
    if (!currentId.equals(clusterId)) {
      clusterId = currentId;
      encodedClusterId = Unpooled.wrappedBuffer(currentId.getBytes(UTF_8));
    }
    int length = request.getLength(CLUSTER_ID_INDEX);
    return length == encodedClusterId.readableBytes()
        && ByteBufUtil.equals(
            encodedClusterId, 0, request.getBuffer(), request.getOffset(CLUSTER_ID_INDEX), length);
  }
}
