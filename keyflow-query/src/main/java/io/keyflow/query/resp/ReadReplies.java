package io.keyflow.query.resp;

import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.routing.NodeStatus;

/** Executes a parsed read on any thread and encodes its reply. An answer allocates nothing. */
final class ReadReplies {
  private ReadReplies() {}

  static void answerQuery(
      QueryExecutor executor, Query query, long waitStartNanos, RespWriter writer) {
    Outcome outcome = executor.executeQuery(query, waitStartNanos);
    switch (outcome) {
      case FOUND, ABSENT -> writer.writeEnvelope(executor.getEnvelope());
      case INVALID, FAILED -> writer.writeError("ERR", executor.getErrorMessage());
      case REDIRECTED, RECOVERING, ISOLATED, OVERLOADED -> {
        if (query.expectsStatus()) {
          writeStatus(executor.getNodeStatus(), outcome, writer);
        } else {
          writeRefusal(executor, query, outcome, writer);
        }
      }
    }
  }

  private static void writeStatus(NodeStatus status, Outcome outcome, RespWriter writer) {
    NodeStatus reported =
        outcome == Outcome.OVERLOADED && status.hasTable()
            ? new NodeStatus(NodeStatus.State.OVERLOADED, status.attempt(), status.clusterId())
            : status;
    writer.writeSimpleString(reported.toString());
  }

  private static void writeRefusal(
      QueryExecutor executor, Query query, Outcome outcome, RespWriter writer) {
    if (outcome == Outcome.REDIRECTED) {
      String address = TopologyEncoder.formatAddress(executor.getOwner().respAddress());
      writer.writeError("MOVED", query.getKeyGroup() + " " + address);
    } else {
      writer.writeError(
          outcome == Outcome.ISOLATED ? "CLUSTERDOWN" : "TRYAGAIN", executor.getErrorMessage());
    }
  }
}
