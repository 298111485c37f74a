package io.keyflow.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.examples.Scan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Times each codec operation on one scan, over scans whose strings and numbers vary in length. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Fork(
    value = 3,
    jvmArgsAppend = {"--add-opens=java.base/java.lang=ALL-UNNAMED", "-XX:+UseSerialGC"})
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 2, time = 1)
public class CodecBenchmark {
  /** The layout of the JSON input. */
  public enum InputLayout {
    /** Fields in declaration order. */
    ORDERED,
    /** Fields in a random order. */
    SHUFFLED,
    /** A space follows every comma and colon. */
    SPACED,
    /** Every scan has two fields that the record does not declare. */
    UNKNOWN_FIELDS,
    /** Every scan has a note with escapes and non-ASCII text. */
    ESCAPED
  }

  private static final int SCAN_COUNT = 1 << 14;
  private static final List<String> STATUSES =
      List.of("ARRIVED", "DEPARTED", "OUT_FOR_DELIVERY", "DELIVERED");

  @Param public InputLayout layout = InputLayout.ORDERED;

  private final Codec<Scan> codec = Codecs.of(Scan.class);
  private final RecordDecoder<Scan> decoder = Formats.json(codec).createDecoder();
  private final JsonFactory jacksonFactory = new JsonFactory();
  private final ByteReader input = new ByteReader();
  private final ByteWriter output = new ByteWriter();
  private final JsonWriter jsonOutput = new JsonWriter(output);
  private final byte[][] jsonScans = new byte[SCAN_COUNT][];
  private final byte[][] binaryScans = new byte[SCAN_COUNT][];
  private final Scan[] scans = new Scan[SCAN_COUNT];
  private int scanIndex;

  @Setup
  public void generateScans() {
    var random = new SplittableRandom(1);
    Arrays.setAll(jsonScans, _ -> generateJson(random).getBytes(UTF_8));
    Arrays.setAll(scans, _ -> decodeJson());
    Arrays.setAll(binaryScans, _ -> encodeBinary().toByteArray());
  }

  @Benchmark
  public Scan decodeJson() {
    byte[] json = jsonScans[getNextIndex()];
    return decoder.decode(json, 0, json.length);
  }

  /**
   * A lower bound for any Jackson decoder: it reads the values but matches no names and builds no
   * record.
   */
  @Benchmark
  public void tokenizeWithJackson(Blackhole blackhole) {
    try (JsonParser parser =
        jacksonFactory.createParser(ObjectReadContext.empty(), jsonScans[getNextIndex()])) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        switch (token) {
          case VALUE_STRING, VALUE_NUMBER_FLOAT -> blackhole.consume(parser.getString());
          case VALUE_NUMBER_INT -> blackhole.consume(parser.getLongValue());
          default -> {}
        }
      }
    }
  }

  @Benchmark
  public ByteWriter encodeBinary() {
    output.reset();
    codec.encode(scans[getNextIndex()], output);
    return output;
  }

  @Benchmark
  public Scan decodeBinary() {
    byte[] bytes = binaryScans[getNextIndex()];
    return codec.decode(input.wrap(bytes, 0, bytes.length));
  }

  @Benchmark
  public ByteWriter renderJson() {
    output.reset();
    codec.writeJson(scans[getNextIndex()], jsonOutput);
    return output;
  }

  private int getNextIndex() {
    return scanIndex++ & (SCAN_COUNT - 1);
  }

  private String generateJson(SplittableRandom random) {
    List<String> members = new ArrayList<>();
    members.add("\"parcel_id\":\"1Z%016d\"".formatted(random.nextLong(1L << 53)));
    members.add("\"scan_id\":" + random.nextLong(1L << 53));
    members.add("\"event_time\":" + (1_799_370_000_000L + random.nextInt(86_400_000)));
    members.add(
        "\"facility\":\"YYC-%s-%d\""
            .formatted(random.nextBoolean() ? "SORT" : "HUB", random.nextInt(200)));
    members.add("\"status\":\"" + STATUSES.get(random.nextInt(STATUSES.size())) + "\"");
    members.add("\"lat\":" + random.nextInt(420_000, 600_000) / 1e4);
    members.add("\"lon\":" + random.nextInt(-1_300_000, -600_000) / 1e4);
    if (layout == InputLayout.ESCAPED) {
      members.add("\"note\":\"Laissé à la \\\"réception\\\"\\n\\ud83d\\udce6\"");
    } else if (random.nextInt(10) == 0) {
      members.add("\"note\":\"Left at the front desk\"");
    }
    if (layout == InputLayout.SHUFFLED) {
      Collections.shuffle(members, random);
    }
    if (layout == InputLayout.UNKNOWN_FIELDS) {
      members.addAll(
          5, List.of("\"device\":\"d" + random.nextInt(100_000) + "\"", "\"weight\":1.5"));
    }
    String json = "{" + String.join(",", members) + "}";
    return layout == InputLayout.SPACED ? json.replaceAll("[,:]", "$0 ") : json;
  }
}
