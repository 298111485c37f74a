package io.keyflow.worker.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.cold.SegmentWriter;
import io.keyflow.state.cold.StoredRecord;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedDisk;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SegmentServiceTest {
  private static final SegmentDirectory DIRECTORY = new SegmentDirectory("cluster", 0);
  private static final String KEY = "k".repeat(1000);

  private final EventQueue events = new EventQueue();
  private final SimulatedStore sharedStore = new SimulatedStore(events);
  private final SimulatedStore store = sharedStore.createNodeView();
  private final SimulatedDisk disk = new SimulatedDisk(events);
  private final List<String> storeReads = new ArrayList<>();
  private SimulatedProcess process;
  private SegmentService service;
  private long lastNonce;

  @BeforeEach
  void startService() throws IOException {
    sharedStore.writeObject(OwnerRecords.PREFIX + "cluster.1", new byte[0]);
    store.setReadListener(storeReads::add);
    process = new SimulatedProcess(events, new SimulatedNetwork(events), "worker");
    process.setSimulatedDisk(disk);
    service = new SegmentService(process, store);
    service.setDirectory(DIRECTORY);
  }

  static Stream<Named<Consumer<SimulatedDisk>>> listLosses() {
    return Stream.of(
        Named.of("corrupt", disk -> disk.corruptFiles(1)),
        Named.of("lost", disk -> disk.loseFiles(1)));
  }

  @Test
  void readsFromTheDiskWhileTheStoreIsDown() {
    SegmentUsage segment = writeSegment();
    store.getOutage().activate();

    assertThat(readKey(segment)).isEqualTo(KEY);
    assertThat(storeReads).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listLosses")
  void readsFromTheStoreAndRepairsTheFile(Consumer<SimulatedDisk> loss) {
    SegmentUsage segment = writeSegment();
    service.setOwnedSegments(List.of(segment), true);
    loss.accept(disk);

    assertThat(readKey(segment)).isEqualTo(KEY);
    assertThat(storeReads).hasSize(1);
    runSeconds(2);
    store.getOutage().activate();
    assertThat(readKey(segment)).isEqualTo(KEY);
  }

  @Test
  void downloadsAllLostFilesSoonAfterOneReadHasMissed() {
    List<SegmentUsage> segments = Stream.generate(this::writeSegment).limit(5).toList();
    service.setOwnedSegments(segments, true);
    disk.loseFiles(1);

    assertThat(readKey(segments.getFirst())).isEqualTo(KEY);
    runSeconds(5);

    assertThat(disk.getFileNames()).hasSize(5);
  }

  @Test
  void readsAndWritesWhileTheDiskIsStalled() {
    SegmentUsage segment = writeSegment();
    disk.stallFor(Duration.ofMinutes(1));

    assertThat(readKey(segment)).isEqualTo(KEY);
    assertThat(readKey(writeSegment())).isEqualTo(KEY);
  }

  @Test
  void waitsForASlowDiskWhileTheStoreIsDown() {
    SegmentUsage segment = writeSegment();
    disk.stallFor(Duration.ofSeconds(1));
    store.getOutage().activate();

    CompletableFuture<StoredRecord> record = service.readRecord(getAddress(segment));
    runSeconds(2);

    assertThat(record).isCompleted();
  }

  @Test
  void reportsASegmentThatIsIntactNowhere() throws IOException {
    SegmentUsage segment = writeSegment();
    service.setOwnedSegments(List.of(segment), true);
    disk.loseFiles(1);
    String name = DIRECTORY.getObjectName(segment.id());
    sharedStore.writeObject(name, new byte[segment.sizeBytes()]);

    CompletableFuture<StoredRecord> record = service.readRecord(getAddress(segment));
    runSeconds(5);

    assertThat(record.exceptionNow()).hasMessageContaining(name);
    assertThat(service.getWaitConditions())
        .singleElement()
        .satisfies(condition -> assertThat(condition.getMessage()).contains(name));
  }

  @Test
  void failsAWriteToAnUnmountedStore() {
    store.setMounted(false);

    CompletableFuture<?> write = startWrite(new SegmentId(1, 1));
    events.runDueEvents();

    assertThat(write.exceptionNow()).hasMessageContaining("mounted");
    assertThat(service.canWrite()).isFalse();
    runSeconds(1);
    assertThat(service.canWrite()).isTrue();
  }

  @Test
  void completesAWriteOnlyAfterItsAnnouncement() {
    List<Runnable> listeners = new ArrayList<>();
    service.setAnnouncer((_, listener) -> listeners.add(listener));

    CompletableFuture<?> write = startWrite(new SegmentId(1, 1));
    runSeconds(1);

    assertThat(write).isNotDone();
    listeners.getFirst().run();
    events.runDueEvents();
    assertThat(write).isCompleted();
  }

  /** M8: the holders' downloads have failed too. */
  @Test
  void failsAWriteIfTheStoreIsDownAfterItsAnnouncement() {
    service.setAnnouncer(
        (_, listener) -> {
          store.getOutage().activateFor(Duration.ofSeconds(5));
          listener.run();
        });

    CompletableFuture<?> write = startWrite(new SegmentId(1, 1));
    runSeconds(1);

    assertThat(write).isCompletedExceptionally();
  }

  @Test
  void downloadsTheSegmentsOfBackupsOnceTheStoreReturns() {
    List<SegmentUsage> segments = Stream.generate(this::writeSegment).limit(30).toList();
    disk.loseFiles(1);
    store.getOutage().activateFor(Duration.ofSeconds(100));
    service.setHeldSegments(new HeldSegments(new BitSet(), segments));

    runSeconds(70);
    assertThat(service.getStatistics().getMissingBytes())
        .isEqualTo(30L * segments.getFirst().sizeBytes());
    runSeconds(25);
    assertThat(service.getStatistics().getDownloadSeconds()).isEqualTo(-1);
    runSeconds(10);

    assertThat(service.getStatistics().getMissingBytes()).isZero();
    assertThat(disk.getUsedBytes()).isEqualTo(30L * segments.getFirst().sizeBytes());
  }

  @Test
  void downloadsTheIntactSegmentsOfAPackWithOneRequest() throws IOException {
    int sizeBytes = createSegment(new SegmentId(1, 1)).length;
    List<Segment> pack =
        IntStream.range(0, 10)
            .mapToObj(index -> new SegmentId(1, 1, index * sizeBytes, 10 * sizeBytes))
            .map(id -> new Segment(id, 0, createSegment(id)))
            .toList();
    var _ = service.writeSegments(pack);
    runSeconds(1);
    disk.loseFiles(1);
    process.killProcess();
    startService();
    String name = DIRECTORY.getObjectName(pack.getFirst().id());
    byte[] stored = sharedStore.readObject(name);
    stored[5 * sizeBytes] ^= 1;
    sharedStore.writeObject(name, stored);

    List<SegmentUsage> needed =
        pack.subList(2, 8).stream()
            .map(
                segment ->
                    new SegmentUsage(
                        segment.id(), 0, sizeBytes, sizeBytes - SegmentFormat.HEADER_BYTES))
            .toList();
    service.prefetchSegments(needed, () -> {});
    runSeconds(1);

    assertThat(storeReads).containsExactly(name);
    assertThat(disk.getFileNames()).hasSize(5);
    disk.loseFiles(1);
    assertThat(readKey(needed.getLast())).isEqualTo(KEY);
  }

  @Test
  void reportsAGapOnlyForACopyThatHasCountedAsDownloaded() {
    SegmentUsage first = writeSegment();
    SegmentUsage second = writeSegment();
    var keyGroups = new BitSet();
    keyGroups.set(0);
    disk.loseFiles(1);
    runSeconds(60);
    store.getOutage().activateFor(Duration.ofSeconds(5));

    service.setHeldSegments(new HeldSegments(keyGroups, List.of(first)));
    runSeconds(3);
    assertThat(service.getStatistics().getDownloadedKeyGroups().getRunsList()).isEmpty();
    assertThat(service.getStatistics().getDownloading()).isFalse();
    runSeconds(6);
    store.getOutage().activate();
    service.setHeldSegments(new HeldSegments(keyGroups, List.of(first, second)));
    runSeconds(3);

    assertThat(service.getStatistics().getDownloadedKeyGroups().getRunsList()).isNotEmpty();
    assertThat(service.getStatistics().getDownloading()).isTrue();
  }

  @Test
  void keepsFilesAcrossARestartUntilItHasItsState() throws IOException {
    SegmentUsage needed = writeSegment();
    writeSegment();
    process.killProcess();
    startService();

    runSeconds(600);
    assertThat(disk.getFileNames()).hasSize(2);
    service.setOwnedSegments(List.of(needed), true);
    runSeconds(60);
    assertThat(disk.getFileNames()).hasSize(2);
    runSeconds(60);

    assertThat(disk.getFileNames()).containsExactly(SegmentFiles.getName(needed.id()));
    assertThat(storeReads).isEmpty();
  }

  @Test
  void deletesASupersededFileOnceLaterCheckpointsAreDurable() {
    SegmentUsage kept = writeSegment();
    SegmentUsage superseded = writeSegment();
    SegmentUsage written = writeSegment();
    var moved = new SegmentUsage(written.id(), 1, written.sizeBytes(), written.liveBytes());
    service.setOwnedSegments(List.of(kept, superseded, moved), true);
    runSeconds(1);

    service.setOwnedSegments(List.of(kept), true);
    runSeconds(8);
    assertThat(disk.getFileNames()).hasSize(3);
    for (int checkpointId = 1; checkpointId <= 5; checkpointId++) {
      service.setDurableCheckpointId(checkpointId);
      runSeconds(1);
    }

    assertThat(disk.getFileNames())
        .containsExactlyInAnyOrder(
            SegmentFiles.getName(kept.id()), SegmentFiles.getName(moved.id()));
  }

  @Test
  void warnsOfAFillingDiskBeforeItStopsOffloads() {
    disk.setCapacityBytes(100_000);
    List<SegmentUsage> segments = new ArrayList<>();
    int countAtWarning = 0;
    while (service.canWrite()) {
      segments.add(writeSegment());
      service.setOwnedSegments(List.copyOf(segments), true);
      countAtWarning = service.getWaitConditions().isEmpty() ? segments.size() : countAtWarning;
    }

    assertThat(countAtWarning).isBetween(70, 80);
    assertThat(segments).hasSizeBetween(88, 95);
    assertThat(service.getWaitConditions())
        .extracting(WaitCondition::getKind)
        .containsExactly(WaitCondition.Kind.KIND_DISK_FILLING);
    assertThat(service.canCompact()).isTrue();

    service.setOwnedSegments(segments.subList(0, 10), true);
    runSeconds(8);
    assertThat(service.canWrite()).isTrue();
    assertThat(service.getWaitConditions()).isEmpty();
  }

  @Test
  void doesNotWarnOfAFullDiskThatTheJobDoesNotNeed() {
    disk.getNoSpace().activate();
    service.setOwnedSegments(List.of(), true);

    runSeconds(120);

    assertThat(service.getWaitConditions()).isEmpty();
  }

  private SegmentUsage writeSegment() {
    var id = new SegmentId(1, ++lastNonce);
    CompletableFuture<?> write = startWrite(id);
    runSeconds(1);
    assertThat(write).isCompleted();
    int sizeBytes = createSegment(id).length;
    return new SegmentUsage(id, 0, sizeBytes, sizeBytes - SegmentFormat.HEADER_BYTES);
  }

  private CompletableFuture<?> startWrite(SegmentId id) {
    return service.writeSegments(List.of(new Segment(id, 0, createSegment(id))));
  }

  private static byte[] createSegment(SegmentId id) {
    var writer = new SegmentWriter(id, 0);
    writer.addRecord(KEY.getBytes(UTF_8), 1, new ByteWriter());
    return writer.finishSegment();
  }

  private String readKey(SegmentUsage segment) {
    CompletableFuture<StoredRecord> record = service.readRecord(getAddress(segment));
    events.runFor(Duration.ofMillis(50));
    return new String(record.resultNow().decompress().getKey(), UTF_8);
  }

  private static ColdAddress getAddress(SegmentUsage segment) {
    return new ColdAddress(0, segment.id(), SegmentFormat.HEADER_BYTES, segment.liveBytes());
  }

  private void runSeconds(int seconds) {
    events.runFor(Duration.ofSeconds(seconds));
  }
}
