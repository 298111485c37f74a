package io.keyflow.coordinator.rejected;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.FileFraming;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.OutputState;
import io.keyflow.protocol.rejected.RefusedRecords;
import io.keyflow.protocol.rejected.RejectedCatalog;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.Resubmission;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The immutable objects to which the log's {@code OutputState} refers. No name is used twice, so a
 * deposed leader cannot replace one. Thread-safe.
 */
public final class ControlObjects {
  /** The magic number is "KFRJ" in little-endian order. */
  private static final FileFraming FRAMING = new FileFraming(0x4A52464B, 1);

  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9]{12,18})-[0-9a-f]{16}\\.(catalog|committed|replay|refusals)");

  private final CheckpointStore store;
  private final RandomGenerator random;

  public ControlObjects(CheckpointStore store, RandomGenerator random) {
    this.store = store;
    this.random = random;
  }

  /** Returns the object's name. {@code causesByIndex} is by index in the sink's output. */
  public String writeRefusals(
      String clusterId, long checkpointId, String sink, SortedMap<Long, String> causesByIndex)
      throws IOException {
    Map<String, RefusedRecords.Group.Builder> groups = new LinkedHashMap<>();
    causesByIndex.forEach(
        (index, cause) ->
            groups
                .computeIfAbsent(cause, _ -> RefusedRecords.Group.newBuilder().setCause(cause))
                .addRecordIndexes(index));
    RefusedRecords.Builder refusals = RefusedRecords.newBuilder().setSink(sink);
    groups.values().forEach(refusals::addGroups);
    return writeMessage(createName(clusterId, checkpointId, "refusals"), refusals.build());
  }

  public SortedMap<Long, String> readRefusals(String name) throws IOException {
    SortedMap<Long, String> causesByIndex = new TreeMap<>();
    for (RefusedRecords.Group group : readMessage(name, RefusedRecords.parser()).getGroupsList()) {
      group.getRecordIndexesList().forEach(index -> causesByIndex.put(index, group.getCause()));
    }
    return causesByIndex;
  }

  /** Returns the records that any publisher of a cluster whose log is lost can have omitted. */
  public SortedMap<Long, String> readAllRefusals(String clusterId, long checkpointId, String sink)
      throws IOException {
    SortedMap<Long, String> causesByIndex = new TreeMap<>();
    for (CheckpointStore.ObjectInfo object :
        store.listAllObjects(
            getPrefix(clusterId) + String.format(Locale.ROOT, "%012d-", checkpointId))) {
      if (object.name().endsWith(".refusals")
          && readMessage(object.name(), RefusedRecords.parser()).getSink().equals(sink)) {
        causesByIndex.putAll(readRefusals(object.name()));
      }
    }
    return causesByIndex;
  }

  /** Returns, by sink, a checkpoint up to which a cluster whose log is lost had published. */
  public Map<String, Long> readCoveredCheckpointIds(String clusterId) throws IOException {
    Map<String, Long> idsBySink = new TreeMap<>();
    for (Optional<RejectedCatalog> catalog : readAllCatalogs(clusterId)) {
      catalog
          .orElse(RejectedCatalog.getDefaultInstance())
          .getCoveredCheckpointIdsMap()
          .forEach((sink, id) -> idsBySink.merge(sink, id, Math::max));
    }
    return idsBySink;
  }

  /** Writes the catalog for {@code command}, with the resubmissions that its commit confirms. */
  String writeCatalog(ClusterMetadata metadata, RemoveRecords command, RejectedCatalog catalog)
      throws IOException {
    RejectedCatalog.Builder listing =
        catalog.toBuilder().setListedSequence(command.getCatalogVersion()).clearResubmissionNames();
    for (Resubmission resubmission : metadata.getOutput().getResubmissionsList()) {
      listing.addResubmissionNames(resubmission.getObjectName());
    }
    if (command.hasResubmission()) {
      listing.addResubmissionNames(command.getResubmission().getObjectName());
    }
    return writeMessage(
        createName(metadata.getClusterId(), command.getCatalogVersion(), "catalog"),
        listing.build());
  }

  RejectedCatalog readCatalog(ClusterMetadata metadata) throws IOException {
    String name = metadata.getOutput().getCatalogName();
    try {
      return name.isEmpty()
          ? RejectedCatalog.getDefaultInstance()
          : readMessage(name, RejectedCatalog.parser());
    } catch (NoSuchFileException _) {
      throw new NoSuchFileException(
          name, null, "put it back, or continue without it by `keyflow restore`");
    }
  }

  /**
   * Reads every catalog of a cluster whose log is lost, whether it was committed or not. A corrupt
   * one is empty.
   */
  List<Optional<RejectedCatalog>> readAllCatalogs(String clusterId) throws IOException {
    List<Optional<RejectedCatalog>> catalogs = new ArrayList<>();
    for (CheckpointStore.ObjectInfo object : store.listAllObjects(getPrefix(clusterId))) {
      if (object.name().endsWith(".catalog")) {
        catalogs.add(readIntactCatalog(object.name()));
      }
    }
    return catalogs;
  }

  /** Returns whether several operations have tried to commit the catalog {@code version}. */
  boolean hasCompetingCatalogs(String clusterId, long version) throws IOException {
    return store
            .listAllObjects(getPrefix(clusterId) + String.format(Locale.ROOT, "%012d-", version))
            .stream()
            .filter(object -> object.name().endsWith(".catalog"))
            .count()
        > 1;
  }

  /** Shows a cluster that continues without the log that the current catalog has committed. */
  void markCatalogCommitted(ClusterMetadata metadata) throws IOException {
    String name = getCommitMarkerName(metadata.getOutput().getCatalogName());
    if (!name.isEmpty() && store.listAllObjects(name).isEmpty()) {
      store.writeObject(name, new byte[0]);
    }
  }

  /** Returns the latest catalog of a cluster whose log is lost that is marked as committed. */
  RejectedCatalog readCommittedCatalog(String clusterId) throws IOException {
    List<String> names =
        store.listAllObjects(getPrefix(clusterId)).stream()
            .map(CheckpointStore.ObjectInfo::name)
            .toList();
    for (String name : names.reversed()) {
      if (name.endsWith(".catalog") && names.contains(getCommitMarkerName(name))) {
        // Its sweep has blanked the lines that it removed, so the files suffice.
        return readIntactCatalog(name).orElse(RejectedCatalog.getDefaultInstance());
      }
    }
    return RejectedCatalog.getDefaultInstance();
  }

  /** Returns the highest catalog version that is marked as committed, or 0. */
  long readCommittedVersion(String clusterId) throws IOException {
    String prefix = getPrefix(clusterId);
    return store.listAllObjects(prefix).stream()
        .map(object -> FILE_NAME.matcher(object.name().substring(prefix.length())))
        .filter(matcher -> matcher.matches() && "committed".equals(matcher.group(2)))
        .mapToLong(matcher -> Long.parseLong(requireNonNull(matcher.group(1))))
        .max()
        .orElse(0);
  }

  /**
   * Lists the resubmissions of a cluster whose log is lost, oldest first, except those that its
   * committed catalog shows not to have committed.
   */
  List<Resubmission> listAllResubmissions(String clusterId) throws IOException {
    RejectedCatalog catalog = readCommittedCatalog(clusterId);
    String prefix = getPrefix(clusterId);
    List<Resubmission> resubmissions = new ArrayList<>();
    for (CheckpointStore.ObjectInfo object : store.listAllObjects(prefix)) {
      Matcher matcher = FILE_NAME.matcher(object.name().substring(prefix.length()));
      if (!matcher.matches() || !"replay".equals(matcher.group(2))) {
        continue;
      }
      long sequence = Long.parseLong(requireNonNull(matcher.group(1)));
      if (sequence > catalog.getListedSequence()
          || catalog.getResubmissionNamesList().contains(object.name())) {
        resubmissions.add(
            Resubmission.newBuilder()
                .setSequence(sequence)
                .setObjectName(object.name())
                .setSizeBytes(object.sizeBytes())
                .setIndexOffset(readIndexOffset(object))
                .build());
      }
    }
    return resubmissions;
  }

  String createResubmissionName(String clusterId, long sequence) {
    return createName(clusterId, sequence, "replay");
  }

  /** Deletes the objects to which neither {@code metadata} nor any later state can refer. */
  void deleteUnreferencedObjects(ClusterMetadata metadata) throws IOException {
    OutputState output = metadata.getOutput();
    Set<String> referenced = new HashSet<>(Set.of(output.getCatalogName()));
    referenced.add(getCommitMarkerName(output.getCatalogName()));
    output
        .getResubmissionsList()
        .forEach(resubmission -> referenced.add(resubmission.getObjectName()));
    long firstUnpublishedId =
        MetadataQueries.getUnpublishedCheckpoints(metadata).stream()
            .mapToLong(CompletedCheckpoint::getCheckpointId)
            .min()
            .orElse(MetadataQueries.getDurableCheckpointId(metadata).value() + 1);
    String prefix = getPrefix(metadata.getClusterId());
    for (CheckpointStore.ObjectInfo object : store.listAllObjects(prefix)) {
      Matcher matcher = FILE_NAME.matcher(object.name().substring(prefix.length()));
      if (matcher.matches() && !referenced.contains(object.name())) {
        long number = Long.parseLong(requireNonNull(matcher.group(1)));
        if ("refusals".equals(matcher.group(2))
            ? number < firstUnpublishedId
            : number <= output.getCatalogVersion()) {
          store.deleteObject(object.name());
        }
      }
    }
  }

  private Optional<RejectedCatalog> readIntactCatalog(String name) throws IOException {
    try {
      return Optional.of(readMessage(name, RejectedCatalog.parser()));
    } catch (IOException e) {
      StoredRecords.skipDamagedObject(name, e);
      return Optional.empty();
    }
  }

  /** Returns -1 for a truncated object, which a reader of its index then reports as corrupt. */
  private long readIndexOffset(CheckpointStore.ObjectInfo object) throws IOException {
    try {
      return CheckpointObjectReader.readIndexOffset(store, object);
    } catch (IOException e) {
      StoredRecords.skipDamagedObject(object.name(), e);
      return -1;
    }
  }

  private String createName(String clusterId, long number, String extension) {
    return getPrefix(clusterId)
        + String.format(Locale.ROOT, "%012d-%016x.%s", number, random.nextLong(), extension);
  }

  private String writeMessage(String name, MessageLite message) throws IOException {
    ByteWriter writer = FRAMING.startFile();
    writer.writeBytes(message.toByteArray());
    store.writeObject(name, FRAMING.finishFile(writer));
    return name;
  }

  private <T> T readMessage(String name, Parser<T> parser) throws IOException {
    ByteReader payload = FRAMING.openFile(name, store.readObject(name));
    return parser.parseFrom(payload.getArray(), payload.getPosition(), payload.getRemaining());
  }

  private static String getCommitMarkerName(String catalogName) {
    return catalogName.replaceFirst("\\.catalog$", ".committed");
  }

  private static String getPrefix(String clusterId) {
    return "replays/" + clusterId + "/";
  }
}
