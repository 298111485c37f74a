package io.keyflow.coordinator.held;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The job catches up, which a failing source record can keep from ending. */
class HeldEventRecordsTest {
  private static final CompletableFuture<List<HeldEvent>> BLOCKING_RECORD =
      CompletableFuture.completedFuture(List.of(HeldEvent.newBuilder().setId("held-1").build()));

  @Test
  void listsTheBlockingRecord() throws IOException {
    assertThat(
            createRecords(_ -> BLOCKING_RECORD)
                .listRecords(RecordSelection.ALL, null, 10)
                .records())
        .hasSize(1);
  }

  @Test
  void listsNothingIfTheWorkersDoNotAnswer() throws IOException {
    assertThat(
            createRecords(_ -> new CompletableFuture<>())
                .listRecords(RecordSelection.ALL, null, 10)
                .records())
        .isEmpty();
  }

  @Test
  void requestsTheRejectionWithoutWaiting() {
    HeldEventRecords records =
        createRecords(
            request ->
                request.getAction() == HeldEventsRequest.Action.ACTION_REJECT
                    ? CompletableFuture.failedFuture(new IllegalStateException("requested"))
                    : BLOCKING_RECORD);
    // The interrupt makes any wait fail.
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> records.rejectRecords(RecordSelection.ALL))
          .hasMessageContaining("requested");
    } finally {
      var _ = Thread.interrupted();
    }
  }

  @Test
  void refusesToRejectAChangeOfAnIndex() {
    HeldEvent change = HeldEvent.newBuilder().setId("held-1").setStage("parcels:at").build();
    HeldEventRecords records =
        createRecords(
            request ->
                request.getAction() == HeldEventsRequest.Action.ACTION_REJECT
                    ? CompletableFuture.failedFuture(new IllegalStateException("requested"))
                    : CompletableFuture.completedFuture(List.of(change)));

    assertThatThrownBy(() -> records.rejectRecords(RecordSelection.ALL))
        .hasMessageContainingAll("parcels:at", "cannot be set aside");
  }

  @Test
  void takesItsCheckpointAfterTheEventsBehindTheSelectedOnes() {
    var isRejected = new AtomicBoolean();
    var unresolvedCount = new AtomicLong(5);
    HeldEventRecords records =
        createRecords(
            request ->
                switch (request.getAction()) {
                  case ACTION_COUNT_UNRESOLVED ->
                      CompletableFuture.completedFuture(
                          List.of(
                              HeldEvent.newBuilder()
                                  .setHeldCount(unresolvedCount.decrementAndGet())
                                  .build()));
                  default ->
                      isRejected.getAndSet(true)
                          ? CompletableFuture.completedFuture(List.of())
                          : BLOCKING_RECORD;
                });

    assertThatThrownBy(() -> records.rejectRecords(RecordSelection.ALL))
        .hasMessageContaining("takeCheckpoint");
    assertThat(unresolvedCount).hasValue(0);
  }

  private static HeldEventRecords createRecords(
      Function<HeldEventsRequest, CompletableFuture<List<HeldEvent>>> workers) {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    metadata.getAttemptBuilder().getAssignmentBuilder().addWorkersBuilder();
    metadata.getRegistryBuilder().setUnregisteredWorkers(ByteString.copyFrom(new byte[] {1}));
    return new HeldEventRecords(
        (CoordinatorOperations)
            Proxy.newProxyInstance(
                HeldEventRecordsTest.class.getClassLoader(),
                new Class<?>[] {CoordinatorOperations.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getMetadata" -> metadata.build();
                      case "submitHeldEventsRequest" ->
                          workers.apply((HeldEventsRequest) arguments[0]);
                      default -> throw new UnsupportedOperationException(method.getName());
                    }));
  }
}
