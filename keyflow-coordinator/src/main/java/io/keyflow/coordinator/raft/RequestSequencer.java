package io.keyflow.coordinator.raft;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Makes each inbound request that can change the term or the log atomic, as Raft requires.
 *
 * <p>Ratis checks an append's term under its lock, but adds the entries to the log after releasing
 * it. A vote in between would ignore entries that the member then acknowledges to the old leader.
 *
 * <p>Thread-safe. The lock is not held while entries are flushed.
 */
final class RequestSequencer {
  private static final CompletableFuture<?> NO_APPENDS = CompletableFuture.completedFuture(true);

  private final RaftServer server;
  private CompletableFuture<?> earlierAppends = NO_APPENDS;

  RequestSequencer(RaftServer server) {
    this.server = server;
  }

  /** Returns the result of {@code delivery}, which passes {@code request} to Ratis. */
  @Nullable Object deliverRequest(@Nullable Object request, Callable<@Nullable Object> delivery)
      throws Exception {
    boolean isExclusive =
        switch (request) {
          case AppendEntriesRequestProto _,
              InstallSnapshotRequestProto _,
              StartLeaderElectionRequestProto _ ->
              true;
          case RequestVoteRequestProto vote -> !vote.getPreVote();
          case null, default -> false;
        };
    return isExclusive ? deliverExclusively(request, delivery) : delivery.call();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The proxy returns it to Ratis as a future.
  private synchronized @Nullable Object deliverExclusively(
      @Nullable Object request, Callable<@Nullable Object> delivery) throws Exception {
    if (request instanceof InstallSnapshotRequestProto
        && (!earlierAppends.isDone() || getLog().hasQueuedEntries())) {
      // An installation would discard these writes, but keep their entries in memory (RATIS-2902).
      throw new IOException("The follower is writing entries, and installs a snapshot afterwards");
    }
    Object result = delivery.call();
    if (request instanceof AppendEntriesRequestProto append
        && append.getEntriesCount() > 0
        && result instanceof CompletableFuture<?> reply) {
      // Ratis acknowledges a repeated entry at once, even if its first copy is not flushed yet.
      FollowerLog log = getLog();
      CompletableFuture<?> orderedReply =
          earlierAppends
              .thenCompose(_ -> reply)
              .thenCompose(
                  message ->
                      log.confirmReply(append.getLeaderTerm(), (AppendEntriesReplyProto) message));
      earlierAppends = orderedReply.handle((_, _) -> true);
      return orderedReply;
    }
    return result;
  }

  private FollowerLog getLog() throws IOException {
    return new FollowerLog(server.getDivision(RaftMemberConfig.GROUP_ID));
  }
}
