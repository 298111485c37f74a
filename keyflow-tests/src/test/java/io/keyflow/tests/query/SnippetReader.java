package io.keyflow.tests.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.bench.Json;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.protocol.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A process that runs one client's snippets from docs/stock-clients.md. It starts a read of each
 * key once a second, evenly spaced and regardless of the reads in progress, and prints the fields
 * of each finished {@link Read} after its index.
 */
final class SnippetReader implements AutoCloseable {
  /** {@code errorCount} is the number of errors that the retry loop has received. */
  record Read(long startMillis, long endMillis, int errorCount, JsonNode envelope) {}

  /** Keyflow's own client, whose wait shows how long the cluster itself was unavailable. */
  static final String REFERENCE_NAME = "Keyflow";

  private static final String REFERENCE_SNIPPET =
      """
      var view = io.keyflow.client.KeyflowClient.builder(String.join(",", seeds))
          .token(token).trustedCertificates(Path.of(caFile)).build().getRawView("location");
      UnaryOperator<String> readOnce = key -> new String(view.get(key).getEnvelope(), StandardCharsets.UTF_8);
      """;
  private static final Path REPOSITORY = Path.of(System.getProperty("keyflow.repository"));
  private static final Path TEST_SOURCES = REPOSITORY.resolve("keyflow-tests/src/test");
  private static final Pattern IMPORT = Pattern.compile("(?m)^import .*\n");

  private final String name;
  private final ProcessBuilder builder;
  private final Map<Integer, Read> readsByIndex = new ConcurrentHashMap<>();
  private Process process;

  /** {@code name} is the heading of the client's section. */
  SnippetReader(
      String name, String language, ClusterAccess access, List<String> keys, Path directory)
      throws IOException {
    this.name = name;
    String source = createSource(name, language);
    builder =
        switch (language) {
          case "js" -> new ProcessBuilder("node", "--input-type=module", "--eval", source);
          case "python" ->
              new ProcessBuilder(System.getenv().getOrDefault("PYTHON", "python3"), "-c", source);
          default ->
              new ProcessBuilder(
                  System.getProperty("java.home") + "/bin/java",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "--class-path=" + System.getProperty("java.class.path"),
                  Files.writeString(directory.resolve(name + "Reader.java"), source).toString());
        };
    builder
        .command()
        .add(access.coordinators().stream().map(NodeAddress::toString).collect(joining(",")));
    builder.command().add(String.join(",", keys));
    builder.environment().put("TOKEN", access.readToken().orElseThrow());
    builder.environment().put("CA_FILE", access.caFile().orElseThrow().toString());
    builder.environment().put("NODE_EXTRA_CA_CERTS", access.caFile().orElseThrow().toString());
    builder.directory(TEST_SOURCES.resolve("node").toFile());
    builder.redirectError(directory.resolve(name + ".log").toFile());
  }

  String getName() {
    return name;
  }

  /** Starts the process unless it runs. On a busy machine, its first connection can time out. */
  void ensureStarted() throws IOException {
    if (process == null || !process.isAlive()) {
      process = builder.start();
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
      Stream<String> lines = process.inputReader(UTF_8).lines();
      Thread.ofPlatform().daemon().start(() -> lines.forEach(this::addRead));
    }
  }

  /** Returns the reads in the order of their starts, up to the first that has not finished. */
  List<Read> listReads() {
    return Stream.iterate(0, index -> index + 1)
        .map(readsByIndex::get)
        .takeWhile(Objects::nonNull)
        .toList();
  }

  @Override
  public void close() {
    if (process != null) {
      process.toHandle().destroyForcibly();
    }
  }

  private void addRead(String line) {
    String[] fields = line.split(" ", 5);
    readsByIndex.put(
        Integer.parseInt(fields[0]),
        new Read(
            Long.parseLong(fields[1]),
            Long.parseLong(fields[2]),
            Integer.parseInt(fields[3]),
            Json.MAPPER.readTree(fields[4])));
  }

  private static String createSource(String name, String language) throws IOException {
    String client = name.equals(REFERENCE_NAME) ? REFERENCE_SNIPPET : readSnippet(name, language);
    return Files.readString(
            TEST_SOURCES.resolve("resources/stock-clients/reader." + language + ".template"))
        .replace(
            "//IMPORTS",
            IMPORT.matcher(client).results().map(MatchResult::group).collect(joining()))
        .replace("//RETRIES", readSnippet("Retries", language))
        .replace("//CLIENT", IMPORT.matcher(client).replaceAll(""));
  }

  private static String readSnippet(String heading, String language) throws IOException {
    Matcher matcher =
        Pattern.compile("(?s)\n## %s\n.*?```%s\n(.*?)```".formatted(heading, language))
            .matcher(Files.readString(REPOSITORY.resolve("docs/stock-clients.md")));
    assertThat(matcher.find()).as("a %s snippet under %s", language, heading).isTrue();
    return matcher.group(1);
  }
}
