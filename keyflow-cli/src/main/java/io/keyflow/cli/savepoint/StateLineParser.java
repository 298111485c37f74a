package io.keyflow.cli.savepoint;

import static io.keyflow.api.codec.DecodeException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.SortKeyFormat;
import io.keyflow.api.evolution.StoredValues;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.routing.KeyGroups;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the lines of {@code keyflow inspect --export} for a job. Each value passes through the
 * job's codec, so the job can read all that is imported. Confined to one thread.
 */
final class StateLineParser {
  /** In 1973. A smaller timestamp is in seconds, and a TTL would remove its key at once. */
  static final long MIN_UPDATE_MILLIS = 100_000_000_000L;

  /** A later timestamp is a mistake, such as microseconds, and its key would not expire. */
  private static final Duration MAX_UPDATE_LEAD = Duration.ofDays(30);

  /** Every JSON library reads this number exactly. */
  private static final long MAX_VERSION = 1L << 53;

  private static final List<String> LINE_FIELDS =
      List.of("stage", "key", "version", "updated_at", "job_time", "states", "timer");

  private final List<StageNode<?>> stages;
  private final List<String> stageNames;
  private final long nowMillis;
  private final JsonReader reader = new JsonReader();
  private final ByteWriter elements = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private final IdentityHashMap<StateDescriptor, SortKeyFormat> sortKeyFormats =
      new IdentityHashMap<>();

  /** {@code nowMillis} limits the times of a line. */
  StateLineParser(List<StageNode<?>> stages, long nowMillis) {
    this.stages = stages;
    this.stageNames = stages.stream().map(StageNode::name).toList();
    this.nowMillis = nowMillis;
  }

  /**
   * Returns empty for a line of an index, which the job derives again.
   *
   * @throws DecodeException if the line is invalid
   */
  Optional<StateLine> parseLine(StateLine.Origin origin, byte[] text) {
    var line = new LineFields();
    elements.reset();
    checkEncoding(text);
    reader.readDocument(text, input -> parseObject(input, line::parseField));
    if (line.stage == null || line.key == null) {
      throw new DecodeException(
          "Required field '%s' is missing".formatted(line.stage == null ? "stage" : "key"));
    }
    int stageIndex = findStageIndex(line.stage);
    if (IndexNode.isGeneratedName(line.stage)) {
      return Optional.empty();
    }
    if (line.areStatesSkipped) {
      reader.readDocument(text, input -> parseObject(input, line::parseSkippedStates));
    }
    line.checkFields(stages.get(stageIndex));
    return Optional.of(
        new StateLine(
            origin,
            stageIndex,
            line.key,
            line.timerDomain,
            line.version,
            line.timestamp,
            line.jobTimeMillis,
            elements.toByteArray()));
  }

  /** The parser's message for such a line would show only bytes. */
  private static void checkEncoding(byte[] text) {
    if (text.length >= 2
        && (text[0] == 0 || text[0] == 0x1f || text[0] == -1 || text[0] == -2 || text[1] == 0)) {
      throw new DecodeException("It is compressed or in UTF-16, expected plain UTF-8");
    }
  }

  private int findStageIndex(String name) {
    int index = stageNames.indexOf(name);
    if (index < 0) {
      throw new DecodeException(
          "The job has no stage %s, expected one of %s"
              .formatted(quoteText(name), omitGeneratedNames(stageNames.stream())));
    }
    return index;
  }

  private void parseStates(StageNode<?> stage, JsonReader states) {
    parseObject(
        states,
        (name, input) -> {
          if (IndexNode.isGeneratedState(name)) {
            input.skipValue();
          } else {
            parseState(stage, findStateIndex(stage, name), input);
          }
        });
  }

  private static int findStateIndex(StageNode<?> stage, String name) {
    for (int index = 0; index < stage.states().size(); index++) {
      if (stage.states().get(index).name().equals(name)) {
        return index;
      }
    }
    throw new DecodeException(
        "Stage '%s' has no such state, expected one of %s"
            .formatted(
                stage.name(),
                omitGeneratedNames(stage.states().stream().map(StateDescriptor::name))));
  }

  private void parseState(StageNode<?> stage, int stateIndex, JsonReader input) {
    StateDescriptor state = stage.states().get(stateIndex);
    boolean canStoreNull =
        state instanceof ValueStateDescriptor<?> value
            && value.codec().getSchema().kind() == Schema.Kind.OPTIONAL;
    if (!canStoreNull && input.tryReadNull()) {
      return;
    }
    switch (state) {
      case ValueStateDescriptor<?> value -> addElement(stateIndex, value.codec(), input);
      case ListStateDescriptor<?> list ->
          parseArray(
              input,
              index -> {
                if (index == list.maxLength()) {
                  throw new DecodeException(
                      "The job keeps only the latest %d elements".formatted(list.maxLength()));
                }
                addElement(stateIndex, list.elementCodec(), input);
              });
      case MapStateDescriptor<?, ?> map ->
          parseMap(stateIndex, map.keyCodec(), map.valueCodec(), key -> key, input);
      case SortedMapStateDescriptor<?, ?> map -> {
        SortKeyFormat format =
            sortKeyFormats.computeIfAbsent(
                map, _ -> new SortKeyFormat(map.name(), map.keyCodec().getSchema()));
        parseMap(stateIndex, map.keyCodec(), map.valueCodec(), format::toStoredKey, input);
      }
    }
  }

  private void addElement(int stateIndex, Codec<?> codec, JsonReader input) {
    parseValue(codec, input);
    elements.writeVarInt(stateIndex);
    elements.writeVarInt(scratch.getPosition());
    elements.writeBytes(scratch.getArray(), 0, scratch.getPosition());
  }

  /** {@code toStoredKey} can give different keys, such as 1.5 and 1.50, the same form. */
  private void parseMap(
      int stateIndex,
      Codec<?> keyCodec,
      Codec<?> valueCodec,
      UnaryOperator<byte[]> toStoredKey,
      JsonReader input) {
    List<String> fieldNames = List.of("key", "value");
    Set<ByteBuffer> mapKeys = new HashSet<>();
    parseArray(
        input,
        _ -> {
          byte[][] entry = new byte[2][];
          Set<String> names =
              parseObject(
                  input,
                  (name, _) -> {
                    checkFieldName(name, fieldNames);
                    Codec<?> codec = name.equals("key") ? keyCodec : valueCodec;
                    parseValue(codec, input);
                    entry[fieldNames.indexOf(name)] = scratch.toByteArray();
                  });
          checkPresent(names, fieldNames);
          if (!mapKeys.add(ByteBuffer.wrap(toStoredKey.apply(entry[0])))) {
            throw new DecodeException("An earlier entry has the same key");
          }
          elements.writeVarInt(stateIndex);
          for (byte[] bytes : entry) {
            elements.writeVarInt(bytes.length);
            elements.writeBytes(bytes);
          }
        });
  }

  /** Leaves in {@link #scratch} the bytes that the job would store for the value. */
  private <T> void parseValue(Codec<T> codec, JsonReader input) {
    scratch.reset();
    StoredValues.parseJson(codec.getSchema(), input, scratch);
    ByteReader bytes = new ByteReader().wrap(scratch.getArray(), 0, scratch.getPosition());
    try {
      T value = codec.decode(bytes);
      if (bytes.hasRemaining()) {
        throw new DecodeException("The codec leaves %d bytes".formatted(bytes.getRemaining()));
      }
      scratch.reset();
      codec.encode(value, scratch);
    } catch (DecodeException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new DecodeException("The job's codec fails: " + e, e);
    }
  }

  @FunctionalInterface
  private interface FieldParser {
    void parseField(String name, JsonReader input);
  }

  /** Returns the names of the fields. */
  private static Set<String> parseObject(JsonReader input, FieldParser parser) {
    Set<String> names = new HashSet<>();
    input.beginObject();
    while (input.advanceToMember()) {
      String name = input.readName();
      try {
        if (!names.add(name)) {
          throw new DecodeException("The field appears more than once");
        }
        parser.parseField(name, input);
      } catch (DecodeException e) {
        throw new DecodeException("Field %s: %s".formatted(quoteText(name), e.getMessage()));
      }
    }
    return names;
  }

  private static void parseArray(JsonReader input, IntConsumer elementParser) {
    input.beginArray();
    for (int index = 0; input.advanceToElement(); index++) {
      try {
        elementParser.accept(index);
      } catch (DecodeException e) {
        throw new DecodeException("Element %d: %s".formatted(index, e.getMessage()));
      }
    }
  }

  private static void checkFieldName(String name, List<String> expectedNames) {
    if (!expectedNames.contains(name)) {
      throw new DecodeException("Unknown field, expected one of " + expectedNames);
    }
  }

  private static void checkPresent(Set<String> names, List<String> requiredNames) {
    for (String name : requiredNames) {
      if (!names.contains(name)) {
        throw new DecodeException("Required field '%s' is missing".formatted(name));
      }
    }
  }

  private static List<String> omitGeneratedNames(Stream<String> names) {
    return names.filter(name -> !IndexNode.isGeneratedName(name)).toList();
  }

  /** The fields of one line, which may come in any order. */
  private final class LineFields {
    @Nullable String stage;
    byte @Nullable [] key;
    @Nullable TimeDomain timerDomain;
    long version = 1;
    long timestamp = StateLine.NO_TIMESTAMP;
    long jobTimeMillis = StateLine.NO_JOB_TIME;
    boolean areStatesSkipped;
    private boolean hasStates;
    private boolean hasKeyMetadata;
    private boolean hasUpdateTime;

    void parseField(String name, JsonReader input) {
      switch (name) {
        case "stage" -> stage = input.readString();
        case "key" -> key = parseKey(input);
        case "version" -> {
          hasKeyMetadata = true;
          version = input.readLong();
        }
        case "updated_at" -> {
          hasKeyMetadata = true;
          hasUpdateTime = true;
          timestamp = input.readLong();
        }
        case "job_time" -> {
          hasKeyMetadata = true;
          jobTimeMillis = input.readLong();
        }
        case "states" -> {
          hasStates = true;
          areStatesSkipped = stage == null || IndexNode.isGeneratedName(stage);
          parseStatesOf(areStatesSkipped ? null : stage, input);
        }
        case "timer" -> parseTimer(input);
        case "held_event" ->
            throw new DecodeException(
                "A held event cannot be imported. Let the job apply or reject it before the export, or remove this line and send the event again");
        default -> checkFieldName(name, LINE_FIELDS);
      }
    }

    void parseSkippedStates(String name, JsonReader input) {
      parseStatesOf(name.equals("states") ? stage : null, input);
    }

    void checkFields(StageNode<?> stageNode) {
      if (hasStates == (timerDomain != null) || (hasKeyMetadata && !hasStates)) {
        throw new DecodeException(
            "Expected either 'states', with an optional 'version', 'updated_at' and 'job_time', or 'timer'");
      }
      if (version < 1 || version > MAX_VERSION) {
        throw new DecodeException(
            "version is %d, expected 1 to %d".formatted(version, MAX_VERSION));
      }
      if (jobTimeMillis != StateLine.NO_JOB_TIME) {
        timestamp = hasUpdateTime ? timestamp : jobTimeMillis;
        if (stageNode.timeToLive() != null) {
          checkTime("job_time", jobTimeMillis);
        }
      }
      if (hasUpdateTime && stageNode.timeToLive() != null) {
        checkTime("updated_at", timestamp);
      }
    }

    private void checkTime(String name, long timeMillis) {
      if (timeMillis < MIN_UPDATE_MILLIS || timeMillis > nowMillis + MAX_UPDATE_LEAD.toMillis()) {
        throw new DecodeException(
            "%s is %d, expected milliseconds since 1970 up to about now (%d)"
                .formatted(name, timeMillis, nowMillis));
      }
    }

    /** Skips the value if {@code stageName} is null or unknown, which a later check reports. */
    private void parseStatesOf(@Nullable String stageName, JsonReader input) {
      if (stageName != null && stageNames.contains(stageName)) {
        parseStates(stages.get(findStageIndex(stageName)), input);
      } else {
        input.skipValue();
      }
    }

    private static byte[] parseKey(JsonReader input) {
      String text = input.readString();
      byte[] bytes = text.getBytes(UTF_8);
      if (!text.equals(new String(bytes, UTF_8))) {
        throw new DecodeException("The key has an unpaired surrogate, which UTF-8 cannot encode");
      }
      if (bytes.length > KeyGroups.MAX_KEY_BYTES) {
        throw new DecodeException(
            "The key has %d bytes; the limit is %d"
                .formatted(bytes.length, KeyGroups.MAX_KEY_BYTES));
      }
      return bytes;
    }

    private void parseTimer(JsonReader timer) {
      List<String> fieldNames = List.of("domain", "timestamp");
      Set<String> names =
          parseObject(
              timer,
              (name, input) -> {
                checkFieldName(name, fieldNames);
                if (name.equals("domain")) {
                  timerDomain = parseDomain(input.readString());
                } else {
                  timestamp = input.readLong();
                }
              });
      checkPresent(names, fieldNames);
    }

    private static TimeDomain parseDomain(String name) {
      try {
        return TimeDomain.valueOf(name);
      } catch (IllegalArgumentException e) {
        throw new DecodeException(
            "Expected one of %s, found %s".formatted(List.of(TimeDomain.values()), quoteText(name)),
            e);
      }
    }
  }
}
