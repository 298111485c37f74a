package io.keyflow.query.resp;

import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.routing.NodeStatus;

/** Encodes the replies to reads that have no answer. */
final class ReadReplies {
  private ReadReplies() {}

  static void writeNonAnswer(
      Query query, QueryResult result, NodeStatus status, RespWriter writer) {
    Outcome outcome = result.getOutcome();
    if (query.expectsStatus() && outcome != Outcome.INVALID && outcome != Outcome.FAILED) {
      writeStatus(status, outcome, writer);
    } else {
      writeError(query, result, writer);
    }
  }

  /** Writes the error that a Redis Cluster client expects. */
  static void writeError(Query query, QueryResult result, RespWriter writer) {
    switch (result.getOutcome()) {
      case REDIRECTED ->
          writer.writeError(
              "MOVED",
              query.getKeyGroup()
                  + " "
                  + TopologyEncoder.formatAddress(result.getOwner().respAddress()));
      case RECOVERING, OVERLOADED, PENDING ->
          writer.writeError("TRYAGAIN", result.getErrorMessage());
      case ISOLATED -> writer.writeError("CLUSTERDOWN", result.getErrorMessage());
      case INVALID, FAILED -> writer.writeError("ERR", result.getErrorMessage());
      case FOUND, ABSENT -> throw new IllegalArgumentException("The query has an answer");
    }
  }

  private static void writeStatus(NodeStatus status, Outcome outcome, RespWriter writer) {
    NodeStatus reported =
        (outcome == Outcome.OVERLOADED || outcome == Outcome.PENDING) && status.hasTable()
            ? new NodeStatus(NodeStatus.State.OVERLOADED, status.epoch(), status.clusterId())
            : status;
    writer.writeSimpleString(reported.toString());
  }
}
