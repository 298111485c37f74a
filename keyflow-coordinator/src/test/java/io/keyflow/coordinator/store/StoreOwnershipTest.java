package io.keyflow.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.metadata.LogEntries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C8. */
class StoreOwnershipTest {
  private static final ClusterLocation PRODUCTION =
      createLocation("production:7000", "s3://store/");
  private static final ClusterLocation STAGING = createLocation("staging:7000", "s3://store/");
  private static final ClusterMetadata NEW_CLUSTER =
      ClusterMetadata.newBuilder().setClusterId("new").build();
  private static final ClusterMetadata RUNNING_CLUSTER =
      ClusterMetadata.newBuilder()
          .setClusterId("old")
          .setLocation(PRODUCTION)
          .setLastUploadCheckpointId(7)
          .addCheckpoints(CompletedCheckpoint.newBuilder().setCheckpointId(7))
          .build();

  private static final String RELEASED_RECORD_OF_TERM_5 =
      "4b464f57010000000a1e0a0f70726f64756374696f6e3a37303030120b73"
          + "333a2f2f73746f72652f100519010000000000000020c0d1022a0c6e9f";

  private final SimulatedStore store = new SimulatedStore();
  private final StoreClaim productionClaim = new StoreClaim(store, PRODUCTION, 5, 1);

  @Test
  void newClusterWritesNothingToAnotherClustersStore() throws IOException {
    writeManifest("old", 7);
    var claim = new StoreClaim(store, STAGING, 1, 2);

    assertConflict(
        claim.renewClaim(NEW_CLUSTER, false), WaitReason.Code.STORE_NOT_EMPTY, "already contains");
    assertThat(productionClaim.renewClaim(RUNNING_CLUSTER, false)).isEmpty();
    assertConflict(
        claim.renewClaim(NEW_CLUSTER, false),
        WaitReason.Code.STORE_NOT_EMPTY,
        "belongs to cluster old");
    assertThat(listOwners()).containsExactly("old");
  }

  @Test
  void onlyOneOfTwoConcurrentNewClustersGetsAnEmptyStore() throws IOException {
    ClusterMetadata rival = ClusterMetadata.newBuilder().setClusterId("rival").build();
    var rivalResult = new AtomicReference<Optional<WaitReason>>();
    var claim =
        new StoreClaim(
            new InterceptingStore(
                store, _ -> rivalResult.set(productionClaim.renewClaim(rival, false))),
            STAGING,
            1,
            2);

    assertConflict(
        claim.renewClaim(NEW_CLUSTER, false),
        WaitReason.Code.STORE_NOT_EMPTY,
        "belongs to cluster rival");
    assertThat(rivalResult.get()).isEmpty();
    assertThat(listOwners()).containsExactly("rival");
  }

  @Test
  void copyOfALogIsRefusedInAnotherLocation() throws IOException {
    for (ClusterLocation location :
        List.of(STAGING, createLocation("production:7000", "s3://copy/"))) {
      assertConflict(
          new StoreClaim(store, location, 6, 2).renewClaim(RUNNING_CLUSTER, false),
          WaitReason.Code.STORE_NOT_OWNED,
          "--take-over old");
    }
    assertThat(listOwners()).isEmpty();
  }

  @Test
  void ownerKeepsTheStoreAfterAllCoordinatorsWereReplacedDuringAnOutageOfTheStore()
      throws IOException {
    startProduction();
    ClusterMetadata replaced =
        replaceCoordinator(productionClaim.getLocation(RUNNING_CLUSTER), "production");

    OwnerCheck.checkOwner(store, replaced);
    var claim = new StoreClaim(store, PRODUCTION, 6, 2);
    assertThat(claim.renewClaim(replaced, false)).isEmpty();
    assertThat(claim.getLocation(replaced)).isEqualTo(replaced.getLocation());
    assertThat(
            createCheck(createLocation("replacement:7000", "s3://store/"))
                .selectPredecessor(NEW_CLUSTER, null))
        .contains("old");
  }

  @Test
  void copyOfALogIsRefusedEvenAfterItHasReplacedItsCoordinators() throws IOException {
    startProduction();
    ClusterMetadata copy =
        replaceCoordinator(productionClaim.getLocation(RUNNING_CLUSTER), "staging");

    assertConflict(
        new StoreClaim(store, STAGING, 6, 2).renewClaim(copy, false),
        WaitReason.Code.STORE_NOT_OWNED,
        "--take-over old");
  }

  @Test
  void originalLosesTheStoreToACopyWithTheSameLocationId() throws IOException {
    startProduction();
    ClusterMetadata original =
        RUNNING_CLUSTER.toBuilder()
            .setLocation(productionClaim.getLocation(RUNNING_CLUSTER))
            .build();

    assertThat(new StoreClaim(store, STAGING, 6, 2).renewClaim(original, true)).isEmpty();

    assertThatIOException().isThrownBy(() -> OwnerCheck.checkOwner(store, original));
    assertConflict(
        productionClaim.renewClaim(original, false), WaitReason.Code.STORE_NOT_OWNED, "has moved");
  }

  @Test
  void oldLogIsRefused() throws IOException {
    startProduction();

    assertConflict(
        new StoreClaim(store, PRODUCTION, 4, 2).renewClaim(RUNNING_CLUSTER, false),
        WaitReason.Code.STORE_NOT_OWNED,
        "term 5");
    assertConflict(
        new StoreClaim(store, PRODUCTION, 5, 2).renewClaim(RUNNING_CLUSTER, false),
        WaitReason.Code.STORE_NOT_OWNED,
        "term 5");
    writeManifest("old", 8);
    assertConflict(
        new StoreClaim(store, PRODUCTION, 6, 2).renewClaim(RUNNING_CLUSTER, true),
        WaitReason.Code.STORE_NOT_OWNED,
        "checkpoint 8");
  }

  @Test
  void replacedClusterLosesTheStore() throws IOException {
    startProduction();

    assertThat(new StoreClaim(store, PRODUCTION, 1, 2).renewClaim(NEW_CLUSTER, true)).isEmpty();

    assertConflict(
        productionClaim.renewClaim(RUNNING_CLUSTER, false),
        WaitReason.Code.STORE_NOT_OWNED,
        "belongs to cluster new");
    assertThat(listOwners()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedClusterWithdrawsARecordThatArrivesAfterTheTakeover(boolean isCopy)
      throws IOException {
    startProduction();
    String lateName = store.listAllObjects("owners/").getFirst().name();
    byte[] lateRecord = store.readObject(lateName);
    var claim = new StoreClaim(store, STAGING, 6, 2);
    ClusterMetadata.Builder successor =
        RUNNING_CLUSTER.toBuilder().setClusterId(isCopy ? "old" : "new");
    assertThat(claim.renewClaim(successor.build(), true)).isEmpty();
    successor
        .setLocation(claim.getLocation(successor.build()))
        .setLastUploadCheckpointId(1_000_007);
    successor.getCheckpointsBuilder(0).setCheckpointId(1_000_007);
    successor.getAttemptBuilder().setNumber(1_000_001);
    writeManifest(successor.getClusterId(), 1_000_007);
    assertThat(claim.renewClaim(successor.build(), false)).isEmpty();
    store.writeObject(lateName, lateRecord);
    assertThat(claim.renewClaim(successor.build(), false)).isPresent();
    ClusterMetadata replaced =
        RUNNING_CLUSTER.toBuilder()
            .setLocation(productionClaim.getLocation(RUNNING_CLUSTER))
            .build();
    var nextLeaderClaim = new StoreClaim(store, PRODUCTION, 6, 3);

    assertThat(nextLeaderClaim.renewClaim(replaced, false)).isPresent();

    assertThat(nextLeaderClaim.isReplaced()).isTrue();
    assertThat(claim.renewClaim(successor.build(), false)).isEmpty();
  }

  @Test
  void ownerKeepsAFullStore() throws IOException {
    startProduction();
    var fullStore =
        new InterceptingStore(
            store,
            name -> {
              throw new IOException("No space left for " + name);
            });

    var claim = new StoreClaim(fullStore, PRODUCTION, 6, 2);

    assertThat(claim.renewClaim(RUNNING_CLUSTER, false)).isEmpty();
    assertThat(claim.getWriteFailure().orElseThrow()).hasMessageContaining("No space left");
    assertStillRunning(_ -> assertThat(claim.renewClaim(RUNNING_CLUSTER, false)).isEmpty());
  }

  @Test
  void restoreFromAnotherLocationOrACopiedStoreNeedsTheClusterId() throws IOException {
    startProduction();

    assertThat(createCheck(PRODUCTION).selectPredecessor(NEW_CLUSTER, null)).contains("old");
    for (ClusterLocation location :
        List.of(STAGING, createLocation("production:7000", "s3://copy/"))) {
      assertThatIOException()
          .isThrownBy(() -> createCheck(location).selectPredecessor(NEW_CLUSTER, null))
          .withMessageContaining("--take-over old");
      assertThat(createCheck(location).selectPredecessor(NEW_CLUSTER, "old")).contains("old");
    }
    assertThatIOException()
        .isThrownBy(() -> createCheck(STAGING).selectPredecessor(NEW_CLUSTER, "unknown"))
        .withMessageContaining("no such cluster");
  }

  @Test
  void restoreAmongSeveralClustersSelectsTheOwnerOrIsRefused() throws IOException {
    writeManifest("old", 7);
    writeManifest("staging", 1_000_009);

    assertThatIOException()
        .isThrownBy(() -> createCheck(PRODUCTION).selectPredecessor(NEW_CLUSTER, null))
        .withMessageContaining("[old, staging]");
    startProduction();
    assertThat(createCheck(PRODUCTION).selectPredecessor(NEW_CLUSTER, null)).contains("old");
  }

  @Test
  void runningClusterCannotBeTakenOver() throws IOException {
    assertStillRunning(_ -> writeManifest("old", 7));
    startProduction();
    assertStillRunning(
        _ -> assertThat(productionClaim.renewClaim(RUNNING_CLUSTER, false)).isEmpty());

    createCheck(PRODUCTION).checkStopped("new", "old");
  }

  /** M8. */
  @Test
  void oldLogIsRefusedAfterItsReplicatedCheckpointsHavePassedTheStores() throws IOException {
    writeManifest("old", 8);

    assertConflict(
        productionClaim.renewClaim(
            RUNNING_CLUSTER.toBuilder().setLastCheckpointId(500).build(), false),
        WaitReason.Code.STORE_NOT_OWNED,
        "checkpoint 8");
  }

  @Test
  void writesOneRecordUnderANewNameForEachLeaderAndAttempt() throws IOException {
    List<String> writtenNames = new ArrayList<>();
    var versionedStore = new InterceptingStore(store, writtenNames::add);
    ClusterMetadata.Builder metadata = RUNNING_CLUSTER.toBuilder();

    for (int term = 1; term <= 3; term++) {
      var claim = new StoreClaim(versionedStore, PRODUCTION, term, term);
      for (int renewalIndex = 0; renewalIndex < 100; renewalIndex++) {
        metadata.getAttemptBuilder().setNumber(2L * term + renewalIndex / 50);
        assertThat(claim.renewClaim(metadata.build(), false)).isEmpty();
      }
    }

    assertThat(writtenNames).hasSize(6).doesNotHaveDuplicates();
    assertThat(store.getObjectNames()).containsExactly(writtenNames.getLast());
  }

  @Test
  void readsAndReplacesARecordOfCommitC92d8e4() throws IOException {
    store.writeObject("owners/old", HexFormat.of().parseHex(RELEASED_RECORD_OF_TERM_5));

    assertThat(createCheck(PRODUCTION).selectPredecessor(NEW_CLUSTER, null)).contains("old");
    assertConflict(
        new StoreClaim(store, PRODUCTION, 4, 2).renewClaim(RUNNING_CLUSTER, false),
        WaitReason.Code.STORE_NOT_OWNED,
        "term 5");
    assertThat(new StoreClaim(store, PRODUCTION, 6, 2).renewClaim(RUNNING_CLUSTER, false))
        .isEmpty();
    assertThat(store.getObjectNames()).singleElement().asString().startsWith("owners/old.");
  }

  private void assertStillRunning(TakeoverCheck.Sleeper activity) {
    assertThatIOException()
        .isThrownBy(
            () ->
                new TakeoverCheck(store, PRODUCTION, Duration.ofSeconds(10), activity)
                    .checkStopped("new", "old"))
        .withMessageContaining("still running");
  }

  private void startProduction() throws IOException {
    writeManifest("old", 7);
    assertThat(productionClaim.renewClaim(RUNNING_CLUSTER, false)).isEmpty();
  }

  /** Returns the state of a log at {@code host} once replacement:7000 is its only member. */
  private static ClusterMetadata replaceCoordinator(ClusterLocation logged, String host) {
    var log = new MetadataStateMachine(RUNNING_CLUSTER.toBuilder().setLocation(logged).build());
    var original = new NodeAddress(host, 7000);
    var replacement = new NodeAddress("replacement", 7000);
    for (var members :
        List.of(List.of(original), List.of(original, replacement), List.of(replacement))) {
      long version = log.getConfiguration().getVersion();
      var configuration =
          CoordinatorConfigurations.createInitial(members).toBuilder()
              .setId(version)
              .setVersion(version + 1);
      log.applyCommand(
          0,
          LogEntries.encodeCommand(
              MetadataCommand.newBuilder().setCoordinators(configuration).build(),
              FeatureLevels.getLowestLevel()));
    }
    return log.getMetadata();
  }

  private TakeoverCheck createCheck(ClusterLocation location) {
    return new TakeoverCheck(store, location, Duration.ofSeconds(10), _ -> {});
  }

  private void writeManifest(String clusterId, long checkpointId) throws IOException {
    store.writeObject(ObjectNames.getManifestName(clusterId, checkpointId, 1), new byte[1]);
  }

  private List<String> listOwners() throws IOException {
    return new StoreOwners(store).listOtherOwners("");
  }

  private static void assertConflict(
      Optional<WaitReason> conflict, WaitReason.Code expectedCode, String expectedText) {
    assertThat(conflict.map(WaitReason::code)).contains(expectedCode);
    assertThat(conflict.orElseThrow().message()).contains(expectedText);
  }

  private static ClusterLocation createLocation(String coordinator, String storeUri) {
    return ClusterLocation.newBuilder().addCoordinators(coordinator).setStore(storeUri).build();
  }

  private interface WriteListener {
    void onWrite(String name) throws IOException;
  }

  /** Calls {@code listener} before each write. */
  private record InterceptingStore(CheckpointStore delegate, WriteListener listener)
      implements CheckpointStore {
    @Override
    public ObjectUpload createObject(String name) throws IOException {
      listener.onWrite(name);
      return delegate.createObject(name);
    }

    @Override
    public InputStream openRange(String name, long offset, long length) throws IOException {
      return delegate.openRange(name, offset, length);
    }

    @Override
    public long getObjectSize(String name) throws IOException {
      return delegate.getObjectSize(name);
    }

    @Override
    public ObjectPage listObjects(String prefix, @Nullable String pageToken) throws IOException {
      return delegate.listObjects(prefix, pageToken);
    }

    @Override
    public void deleteObject(String name) throws IOException {
      delegate.deleteObject(name);
    }
  }
}
