package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Map;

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
        || !command.readsOneKey()
        || !command.acceptsArgumentCount(request.getArgumentCount())
        || (command == Command.KF_GET && !isForThisCluster(request))) {
      return false;
    }
    Query query = batch.addQuery();
    setTarget(query, request);
    query.setRequest(request.getSizeBytes(), command == Command.KF_GET);
    if (command == Command.KF_GET && request.hasBinaryLong(CLOCK_INDEX)) {
      query.setClientReadingNanos(request.getBinaryLong(CLOCK_INDEX));
    }
    return true;
  }

  /** Selects the key of {@code request}, and the view and the options that may follow it. */
  void setTarget(Query query, RespRequest request) {
    ByteBuf buffer = request.getBuffer();
    boolean hasView = request.getArgumentCount() > VIEW_INDEX;
    int viewOffset = hasView ? request.getOffset(VIEW_INDEX) : 0;
    int viewLength = hasView ? request.getLength(VIEW_INDEX) : 0;
    query.setTarget(
        QueryExecutor.DEFAULT_VIEW_INDEX,
        buffer,
        request.getOffset(KEY_INDEX),
        request.getLength(KEY_INDEX));
    executor.selectView(query, buffer, viewOffset, viewLength, Map.of());
  }

  /** Returns whether all arguments are keys of one key group. Otherwise writes the error. */
  static boolean checkSameKeyGroup(RespRequest request, RespWriter writer) {
    boolean isValid = hasOneKeyGroup(request);
    if (!isValid) {
      writer.writeError("CROSSSLOT", "Keys in request don't hash to the same slot");
    }
    return isValid;
  }

  static boolean hasOneKeyGroup(RespRequest request) {
    int keyGroup = request.getKeyGroup(KEY_INDEX);
    for (int index = KEY_INDEX + 1; index < request.getArgumentCount(); index++) {
      if (request.getKeyGroup(index) != keyGroup) {
        return false;
      }
    }
    return true;
  }

  /** Answers a request that names another cluster. */
  void refuseOtherCluster(RespWriter writer) {
    writer.writeSimpleString(locations.getStatus().toString());
  }

  boolean isForThisCluster(RespRequest request) {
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
