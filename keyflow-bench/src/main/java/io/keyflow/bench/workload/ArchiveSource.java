package io.keyflow.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.bench.Json;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.savepoint.KeyGroupWriter;
import io.keyflow.cli.savepoint.SavepointImport;
import io.keyflow.operators.ImportedKey;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates the state that the parcel job has after a full history of each of an archive's initial
 * parcels. Each was last changed when the {@link ParcelPopulation} would have created it.
 *
 * <p>Thread-safe.
 */
public final class ArchiveSource implements SavepointImport.KeyGroupSource {
  private static final String STAGE = "parcels";

  /** As in the job, which is not on this class path. */
  private record Totals(
      long scanCount, long scanChecksum, long latestEventTime, long latestScanId) {}

  private final Workload workload;
  private final ScanModel model;
  private final long nowMillis;
  private final KeyGroupRange keyGroups;
  private final List<int[]> parcelsByKeyGroup;
  private final ValueStateDescriptor<?> totalsState;
  private final ValueStateDescriptor<?> latestState;
  private final ListStateDescriptor<?> historyState;

  /** Lists the parcels of {@code keyGroups}, which hashes the IDs of all parcels. */
  public ArchiveSource(Workload workload, JobGraph job, KeyGroupRange keyGroups, long nowMillis) {
    this.workload = workload;
    this.keyGroups = keyGroups;
    this.nowMillis = nowMillis;
    model = new ScanModel(workload);
    totalsState = findState(job, "totals", ValueStateDescriptor.class);
    latestState = findState(job, "latest", ValueStateDescriptor.class);
    historyState = findState(job, "history", ListStateDescriptor.class);
    List<IntStream.Builder> parcels =
        Stream.generate(IntStream::builder).limit(keyGroups.size()).toList();
    for (int index = 0; index < workload.parcelCount(); index++) {
      int keyGroup = KeyGroups.getKeyGroup(model.getParcelId(index).getBytes(UTF_8));
      if (keyGroups.contains(keyGroup)) {
        parcels.get(keyGroup - keyGroups.start()).add(index);
      }
    }
    parcelsByKeyGroup = parcels.stream().map(builder -> builder.build().toArray()).toList();
  }

  @Override
  public void writeKeyGroup(int keyGroup, KeyGroupWriter writer) throws IOException {
    var reader = new JsonReader();
    var buffer = new JsonBuffer();
    double millisPerParcel = 1000 / workload.computeNewParcelsPerSecond();
    for (int parcelIndex : parcelsByKeyGroup.get(keyGroup - keyGroups.start())) {
      ImportedKey parcel = writer.beginKey(STAGE, model.getParcelId(parcelIndex));
      for (int scanIndex = 0; scanIndex < ScanModel.HISTORY_LENGTH; scanIndex++) {
        addElement(parcel, historyState, reader, model.encodeScan(parcelIndex, scanIndex, buffer));
      }
      int latestIndex = model.getLatestScanIndex(parcelIndex, ScanModel.HISTORY_LENGTH);
      setValue(parcel, latestState, reader, model.encodeScan(parcelIndex, latestIndex, buffer));
      Scan latest = model.getScan(parcelIndex, latestIndex);
      var totals =
          new Totals(
              ScanModel.HISTORY_LENGTH,
              model.getChecksum(parcelIndex, ScanModel.HISTORY_LENGTH),
              latest.eventTime(),
              latest.scanId());
      setValue(parcel, totalsState, reader, Json.MAPPER.writeValueAsBytes(totals));
      parcel.commit(
          ScanModel.HISTORY_LENGTH,
          nowMillis - (long) ((workload.parcelCount() - parcelIndex) * millisPerParcel));
    }
  }

  private static <T> void addElement(
      ImportedKey parcel, ListStateDescriptor<T> state, JsonReader reader, byte[] json) {
    parcel.add(state, parseJson(state.elementCodec(), reader, json));
  }

  private static <T> void setValue(
      ImportedKey parcel, ValueStateDescriptor<T> state, JsonReader reader, byte[] json) {
    parcel.set(state, parseJson(state.codec(), reader, json));
  }

  private static <T> T parseJson(Codec<T> codec, JsonReader reader, byte[] json) {
    return reader.readDocument(codec, json, 0, json.length);
  }

  private static <D extends StateDescriptor> D findState(JobGraph job, String name, Class<D> type) {
    return job.stages().stream()
        .filter(stage -> stage.name().equals(STAGE))
        .map(StageNode::states)
        .flatMap(List::stream)
        .filter(state -> state.name().equals(name) && type.isInstance(state))
        .map(type::cast)
        .findAny()
        .orElseThrow(
            () ->
                new CommandException(
                    "The job has no state '%s' in a stage '%s'. --profile archive needs the parcel job."
                        .formatted(name, STAGE)));
  }
}
