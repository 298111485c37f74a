package io.keyflow.operators;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.evolution.StoredKeyFormat;
import io.keyflow.api.evolution.StoredValues;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.operators.held.HeldItem;
import io.keyflow.operators.held.StoredHeldEvent;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.StoreFactory;
import io.keyflow.state.store.StoredHeldEntry;
import io.keyflow.state.store.StoredKey;
import io.keyflow.state.store.StoredTimer;
import io.keyflow.state.table.HeldIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/**
 * Renders checkpointed key groups as JSON from a stage's stored schema, without the job's classes.
 *
 * <pre>
 * {"stage":"s","key":"k","version":7,"updated_at":1799370000000,"job_time":1799370005000,"states":{"name":...}}
 * {"stage":"s","key":"k","timer":{"domain":"EVENT_TIME","timestamp":1799370000000}}
 * {"stage":"s","key":"k","held_event":{"sequence":0,"timestamp":1799370000000,"value":...}}
 * </pre>
 *
 * <p>A list is an array, a map is an array of {@code {"key","value"}}, and an empty state is
 * omitted. Thread-safe.
 */
public final class StateExporter {
  private final StageSchema stage;
  private final StoreFactory stores;
  private final Optional<Clocks> clocks;

  /**
   * The times of the checkpoint, on which TTL runs (K6).
   *
   * @param expiryBounds for each key group, the timestamp up to which its keys have expired
   */
  public record Clocks(long jobTimeMillis, IntToLongFunction expiryBounds) {}

  /** Creates an exporter of all stored keys, including expired ones, that omits the job time. */
  public StateExporter(StageSchema stage, long hashSeed) {
    this(stage, hashSeed, Optional.empty());
  }

  public StateExporter(StageSchema stage, long hashSeed, Optional<Clocks> clocks) {
    this.clocks = clocks;
    this.stage = stage;
    this.stores = new StoreFactory(StateLayouts.createLayout(stage, null), hashSeed);
  }

  /** Creates an empty key group, to which the caller applies the blocks, and which it closes. */
  public DetachedKeyGroup createDetachedKeyGroup(int keyGroup) {
    return stores.createDetachedKeyGroup(keyGroup);
  }

  /**
   * Passes one UTF-8 JSON object, without a line break, for each key, timer and held event.
   *
   * @param segmentReader returns the bytes of each segment of the key group's cold keys
   */
  public void exportKeyGroup(
      DetachedKeyGroup keyGroup,
      Function<SegmentUsage, byte[]> segmentReader,
      Consumer<byte[]> consumer) {
    long expiryBound =
        clocks
            .map(times -> times.expiryBounds().applyAsLong(keyGroup.getKeyGroup()))
            .orElse(Long.MIN_VALUE);
    // A held key's TTL does not run on the stage's time.
    Set<String> heldKeys = new HashSet<>();
    stores.visitHeldEntries(keyGroup, held -> heldKeys.add(held.key()));
    stores.visitContents(
        keyGroup,
        segmentReader,
        key -> {
          if (expiryBound == Long.MIN_VALUE
              || key.timestamp() > expiryBound
              || heldKeys.contains(key.key())) {
            consumer.accept(renderKey(key));
          }
        },
        timer -> consumer.accept(renderTimer(timer)),
        held -> {
          if (held.namespace() == HeldIndex.EVENT_NAMESPACE) {
            consumer.accept(renderHeldEvent(held));
          } else if (held.namespace() != HeldIndex.HEADER_NAMESPACE) {
            consumer.accept(renderTimer(new StoredTimer(held.key(), held.namespace(), held.id())));
          }
        });
  }

  /** Returns the held events of {@code keyGroup}, each key's in order. */
  public List<StoredHeldEvent> listHeldEvents(DetachedKeyGroup keyGroup) {
    List<StoredHeldEntry> entries = new ArrayList<>();
    stores.visitHeldEntries(keyGroup, entries::add);
    return entries.stream()
        .filter(held -> held.namespace() == HeldIndex.EVENT_NAMESPACE)
        .sorted(Comparator.comparing(StoredHeldEntry::key).thenComparingLong(StoredHeldEntry::id))
        .map(held -> StoredHeldEvent.fromItem(held.key(), decodeEvent(held)))
        .toList();
  }

  private static HeldItem.Event decodeEvent(StoredHeldEntry held) {
    return HeldItem.Event.fromBytes(
        Elements.readElement(new ByteReader(held.element())), List.of());
  }

  private byte[] renderKey(StoredKey key) {
    JsonWriter json = beginLine(key.key());
    json.writeName("version");
    json.writeLong(key.version());
    json.writeName("updated_at");
    json.writeLong(key.timestamp());
    if (clocks.isPresent()) {
      json.writeName("job_time");
      json.writeLong(clocks.get().jobTimeMillis());
    }
    json.writeName("states");
    json.beginObject();
    for (int slot = 0; slot < stage.states().size(); slot++) {
      ByteReader elements = key.elementsBySlot().get(slot);
      if (elements.hasRemaining() && !stage.states().get(slot).isDropped()) {
        renderState(stage.states().get(slot), elements, json);
      }
    }
    json.endObject();
    return endLine(json);
  }

  private byte[] renderTimer(StoredTimer timer) {
    boolean isEventTime = timer.domain() == FunctionContext.getDomainId(TimeDomain.EVENT_TIME);
    JsonWriter json = beginLine(timer.key());
    json.writeName("timer");
    json.beginObject();
    json.writeName("domain");
    json.writeString((isEventTime ? TimeDomain.EVENT_TIME : TimeDomain.PROCESSING_TIME).name());
    json.writeName("timestamp");
    json.writeLong(timer.timestamp());
    json.endObject();
    return endLine(json);
  }

  private byte[] renderHeldEvent(StoredHeldEntry held) {
    HeldItem.Event event = decodeEvent(held);
    JsonWriter json = beginLine(held.key());
    json.writeName("held_event");
    json.beginObject();
    json.writeName("sequence");
    json.writeLong(held.id());
    json.writeName("timestamp");
    json.writeLong(event.timestamp());
    json.writeName("value");
    StoredValues.renderJson(
        JobSchema.decodeSchema(event.schema()), new ByteReader(event.payload()), json);
    json.endObject();
    return endLine(json);
  }

  private JsonWriter beginLine(String key) {
    var json = new JsonWriter(new ByteWriter());
    json.beginObject();
    json.writeName("stage");
    json.writeString(stage.name());
    json.writeName("key");
    json.writeString(key);
    return json;
  }

  private static byte[] endLine(JsonWriter json) {
    json.endObject();
    return json.getOutput().toByteArray();
  }

  private static void renderState(StateSchema state, ByteReader elements, JsonWriter json) {
    json.writeName(state.name());
    if (state.kind() == StateSchema.Kind.VALUE) {
      renderElement(state.valueSchema(), elements, json);
      return;
    }
    json.beginArray();
    ByteReader ordered =
        state.kind() == StateSchema.Kind.SORTED_MAP ? sortEntries(state, elements) : elements;
    while (ordered.hasRemaining()) {
      json.beginElement();
      if (state.keySchema() == null) {
        renderElement(state.valueSchema(), ordered, json);
      } else {
        json.beginObject();
        json.writeName("key");
        renderElement(state.keySchema(), ordered, json);
        json.writeName("value");
        renderElement(state.valueSchema(), ordered, json);
        json.endObject();
      }
    }
    json.endArray();
  }

  private static ByteReader sortEntries(StateSchema state, ByteReader entries) {
    StoredKeyFormat keyFormat = requireNonNull(state.createKeyFormat());
    Map<byte[], byte[]> entriesBySortKey = new TreeMap<>(Arrays::compareUnsigned);
    while (entries.hasRemaining()) {
      int start = entries.getPosition();
      byte[] sortKey = keyFormat.toStoredKey(Elements.readElement(entries));
      entries.skipBytes(entries.readVarInt());
      entriesBySortKey.put(
          sortKey, Arrays.copyOfRange(entries.getArray(), start, entries.getPosition()));
    }
    var sorted = new ByteWriter();
    entriesBySortKey.values().forEach(sorted::writeBytes);
    return new ByteReader().wrap(sorted.getArray(), 0, sorted.getPosition());
  }

  private static void renderElement(Schema schema, ByteReader elements, JsonWriter json) {
    StoredValues.renderExactJson(schema, new ByteReader(Elements.readElement(elements)), json);
  }
}
