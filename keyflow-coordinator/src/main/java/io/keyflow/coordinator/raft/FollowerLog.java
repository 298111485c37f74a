package io.keyflow.coordinator.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Checks a follower's acknowledgements against its disk, because those of Ratis 3.3.1 can precede
 * the flush of an entry (RATIS-2906) or of a term (RATIS-2645). See journal/ratis-defects.md.
 *
 * <p>Thread-safe. No method takes the lock of Ratis.
 */
record FollowerLog(RaftServer.Division division) {
  /** Ratis has no callback for a finished flush. Only a truncation makes a reply wait for one. */
  private static final Executor FLUSH_POLLER =
      CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS);

  /**
   * Returns {@code reply} once its entries are on the disk, or a refusal if {@code leaderTerm} has
   * ended. Ratis must have completed every earlier write: until it executes a queued truncation,
   * its flush index refers to the replaced entries.
   */
  CompletableFuture<AppendEntriesReplyProto> confirmReply(
      long leaderTerm, AppendEntriesReplyProto reply) {
    var confirmedReply = new CompletableFuture<AppendEntriesReplyProto>();
    if (reply.getResult() == AppendResult.SUCCESS) {
      completeIfFlushed(leaderTerm, reply, confirmedReply);
    } else {
      confirmedReply.complete(reply);
    }
    return confirmedReply;
  }

  /**
   * Returns whether {@code request} only repeats entries that precede the latest configuration.
   * Ratis would keep that configuration's entry, but return to an earlier one.
   */
  boolean wouldLoseConfiguration(AppendEntriesRequestProto request) {
    TermIndex lastEntry = TermIndex.valueOf(request.getEntriesList().getLast());
    return lastEntry.getIndex() < division.getRaftConf().getLogEntryIndex()
        && division.getRaftLog().contains(lastEntry);
  }

  /** Passes repeated entries to Ratis as a heartbeat, and replies as if it had appended them. */
  CompletableFuture<AppendEntriesReplyProto> acknowledgeEntries(AppendEntriesRequestProto request)
      throws IOException {
    TermIndex lastEntry = TermIndex.valueOf(request.getEntriesList().getLast());
    return division
        .getRaftServer()
        .appendEntriesAsync(
            request.toBuilder().clearEntries().setPreviousLog(lastEntry.toProto()).build())
        .thenApply(
            reply -> {
              AppendEntriesReplyProto.Builder converted = reply.toBuilder().setIsHearbeat(false);
              if (reply.getResult() == AppendResult.SUCCESS) {
                converted
                    .setMatchIndex(lastEntry.getIndex())
                    .setNextIndex(lastEntry.getIndex() + 1);
              }
              return converted.build();
            });
  }

  boolean hasQueuedEntries() {
    TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
    return lastEntry != null && lastEntry.getIndex() > division.getRaftLog().getFlushIndex();
  }

  private void completeIfFlushed(
      long leaderTerm,
      AppendEntriesReplyProto reply,
      CompletableFuture<AppendEntriesReplyProto> confirmedReply) {
    try {
      // Read before the term, because only a later term replaces the entries at these indexes.
      long flushIndex = division.getRaftLog().getFlushIndex();
      long term = division.getInfo().getCurrentTerm();
      if (term != leaderTerm || !division.getInfo().isAlive()) {
        confirmedReply.complete(createRefusal(reply, term));
      } else if (flushIndex < reply.getMatchIndex()) {
        FLUSH_POLLER.execute(() -> completeIfFlushed(leaderTerm, reply, confirmedReply));
      } else {
        checkStoredTerm(term);
        confirmedReply.complete(reply);
      }
    } catch (IOException | RuntimeException e) {
      confirmedReply.completeExceptionally(e);
    }
  }

  /** Ratis does not repeat a failed write of its term. {@link RatisLog} reports the closed log. */
  private void checkStoredTerm(long term) throws IOException {
    long storedTerm = division.getRaftLog().loadMetadata().getTerm();
    if (storedTerm < term) {
      Thread.ofPlatform().daemon().name("raft-close").start(division::close);
      throw new IOException(
          "raft-meta has term %d, expected %d: a write to node.data-directory has failed"
              .formatted(storedTerm, term));
    }
  }

  private static AppendEntriesReplyProto createRefusal(AppendEntriesReplyProto reply, long term) {
    return reply.toBuilder()
        .setServerReply(reply.getServerReply().toBuilder().setSuccess(false))
        .setResult(AppendResult.NOT_LEADER)
        .setTerm(term)
        .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
        .build();
  }
}
