package io.keyflow.state.store;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.Segment;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The durable segments of one or more stores. */
final class TestSegments {
  private final Map<SegmentId, byte[]> bytesById = new ConcurrentHashMap<>();
  private long lastNonce;
  private long writtenBytes;

  SegmentBuild beginSegment(KeyedStore store, int keyGroup, long checkpointId) {
    // Negative nonces and those of every length occur.
    var id = new SegmentId(checkpointId, ++lastNonce * 0x9E3779B97F4A7C15L);
    return store.getColdKeys().beginSegment(id, keyGroup);
  }

  /** Finishes the copy, and stores the segment. Returns false if there is none. */
  boolean writeSegment(SegmentBuild build) {
    runSteps(build::continueCopy);
    byte[] bytes = build.finishCopy();
    if (bytes != null) {
      SegmentFormat.verifySegment(build.getId(), bytes);
      bytesById.put(build.getId(), bytes);
      writtenBytes += bytes.length;
    }
    return bytes != null;
  }

  void finishBuild(SegmentBuild build) {
    writeSegment(build);
    runSteps(build::continueInstall);
  }

  /** Stores and installs builds that have the same ID. */
  List<Segment> finishPack(List<SegmentBuild> builds) {
    builds.forEach(build -> runSteps(build::continueCopy));
    List<Segment> pack = SegmentBuild.finishCopies(builds);
    pack.forEach(segment -> bytesById.put(segment.id(), segment.bytes()));
    builds.forEach(build -> runSteps(build::continueInstall));
    return pack;
  }

  void offloadKeys(KeyedStore store, int keyGroup, long maxBytes) {
    SegmentBuild build = beginSegment(store, keyGroup, 0);
    build.addOldestKeys(maxBytes, Long.MAX_VALUE);
    finishBuild(build);
  }

  void compactSegments(KeyedStore store, List<SegmentUsage> inputs) {
    SegmentBuild build = beginSegment(store, inputs.getFirst().keyGroup(), 0);
    inputs.forEach(input -> build.addSegment(input.id(), readSegment(input)));
    finishBuild(build);
  }

  byte[] readSegment(SegmentUsage segment) {
    return getBytes(segment.id());
  }

  ColdRecord readRecord(ColdAddress address) {
    byte[] segment = getBytes(address.segment());
    return ColdRecord.parse(
        address,
        Arrays.copyOfRange(segment, address.offset(), address.offset() + address.length()));
  }

  void deleteSegments(Predicate<SegmentId> filter) {
    bytesById.keySet().removeIf(filter);
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  private static void runSteps(BooleanSupplier step) {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = step.getAsBoolean();
    }
  }

  private byte[] getBytes(SegmentId id) {
    return requireNonNull(bytesById.get(id), () -> "Segment " + id + " is not durable");
  }
}
