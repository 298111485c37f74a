package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * Converts the commands that read state to queries, without allocating. Confined to one event loop.
 */
final class ReadCommands {
  private static final int KEY_INDEX = 1;
  private static final int VIEW_INDEX = 2;
  private static final int CLUSTER_ID_INDEX = 3;
  private static final int CLOCK_INDEX = 4;

  private final QueryExecutor executor;
  private final LocationService locations;
  private String clusterId = "";
  private ByteBuf encodedClusterId = Unpooled.EMPTY_BUFFER;

  ReadCommands(QueryExecutor executor, LocationService locations) {
    this.executor = executor;
    this.locations = locations;
  }

  /**
   * Adds the query of {@code GET key}, {@code HGET key view} or {@code KF.GET key view cluster-id
   * [clock]} to {@code batch}. Returns false for any other request, and for the ID of another
   * cluster.
   */
  boolean collectQuery(RespRequest request, QueryBatch batch) {
    Command command = Command.find(request);
    if (command == null
        || !command.readsState()
        || !command.acceptsArgumentCount(request.getArgumentCount())
        || (command == Command.KF_GET && !isForThisCluster(request))) {
      return false;
    }
    ByteBuf buffer = request.getBuffer();
    int viewIndex =
        request.getArgumentCount() > VIEW_INDEX
            ? executor.findView(
                buffer, request.getOffset(VIEW_INDEX), request.getLength(VIEW_INDEX))
            : QueryExecutor.DEFAULT_VIEW_INDEX;
    Query query = batch.addQuery();
    query.setTarget(viewIndex, buffer, request.getOffset(KEY_INDEX), request.getLength(KEY_INDEX));
    query.setRequest(request.getSizeBytes(), command == Command.KF_GET);
    if (command == Command.KF_GET && request.hasBinaryLong(CLOCK_INDEX)) {
      query.setClientReadingNanos(request.getBinaryLong(CLOCK_INDEX));
    }
    return true;
  }

  /** Answers a {@code KF.GET} that names another cluster. */
  void refuseOtherCluster(RespWriter writer) {
    writer.writeSimpleString(locations.getStatus().toString());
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
