import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** The client of time_index.py. One thread writes at a fixed rate, and one reads page by page. */
public final class IndexBenchmark {
  private static final int PAGE_SIZE = 50;
  private static final int SMALL_PARCEL_COUNT = 100;
  private static final int WRITE_BATCH_SIZE = 100;
  private static final long START_MILLIS = 1_799_370_000_000L;
  private static final long RUN_NANOS = 3_000_000_000L;

  /** Returns a reply that has the size of a facility, and its parcels from a time on. */
  private interface PageReader {
    String readPage(String facility, long fromMillis) throws IOException;
  }

  /** Receives scans of consecutive IDs. */
  private interface ScanWriter {
    void writeScans(String facility, int[] parcels, long firstScanId) throws IOException;
  }

  private record Row(String name, long threadId, PageReader reader, ScanWriter writer) {}

  private record Run(double p50Micros, double p99Micros, double cpuMicros) {}

  private final int parcelCount;
  private final int scansPerSecond;
  private long nextScanId;
  private volatile boolean isWriting;

  private IndexBenchmark(int parcelCount, int scansPerSecond) {
    this.parcelCount = parcelCount;
    this.scansPerSecond = scansPerSecond;
  }

  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[1]);
    long queryThreadId = Long.parseLong(arguments[2]);
    int valkeyPort = Integer.parseInt(arguments[3]);
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "batch.size", 1 << 17);
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var client = KeyflowClient.builder("127.0.0.1:" + port).build();
        var resp = new Connection(port);
        var http = new Connection(port + 1);
        var valkey = new Connection(valkeyPort);
        var valkeyWrites = new Connection(valkeyPort)) {
      ScanWriter kafka = (facility, parcels, id) -> produceScans(producer, facility, parcels, id);
      ScanWriter zadd = (facility, parcels, id) -> addMembers(valkeyWrites, facility, parcels, id);
      StateView<String> view = client.getRawView("facility").withParameter("limit", "" + PAGE_SIZE);
      String query = "?limit=" + PAGE_SIZE + "&from=";
      PageReader javaReader =
          (facility, from) -> view.withParameter("from", "" + from).get(facility).getValue().orElse("");
      List<Row> rows =
          List.of(
              new Row("Valkey", Long.parseLong(arguments[4]), valkey::readRange, zadd),
              new Row("RESP", queryThreadId,
                  (facility, from) -> resp.runCommand("HGET", facility, "facility" + query + from), kafka),
              new Row("HTTP", queryThreadId,
                  (facility, from) -> http.getPath("/v1/state/facility/" + facility + query + from), kafka),
              new Row("Java client", queryThreadId, javaReader, kafka));
      var benchmark = new IndexBenchmark(Integer.parseInt(arguments[5]), Integer.parseInt(arguments[6]));
      benchmark.loadParcels(List.of(kafka, zadd));
      while (!javaReader.readPage("large", 0).contains("\"size\":" + benchmark.parcelCount + ",")) {
        Thread.sleep(200);
      }
      benchmark.printTable(rows, Integer.parseInt(arguments[7]));
    }
  }

  private void loadParcels(List<ScanWriter> writers) throws IOException {
    for (String facility : List.of("small", "large")) {
      for (int start = 0; start < countParcels(facility); start += WRITE_BATCH_SIZE) {
        var parcels = new int[Math.min(WRITE_BATCH_SIZE, countParcels(facility) - start)];
        int first = start;
        Arrays.setAll(parcels, index -> first + index);
        for (ScanWriter writer : writers) {
          writer.writeScans(facility, parcels, nextScanId);
        }
        nextScanId += parcels.length;
      }
    }
  }

  private void printTable(List<Row> rows, int runCount) throws Exception {
    System.out.println("| Interface | Parcels | p50, us | p99, us | Serving thread, us |\n|---|---|---|---|---|");
    for (String facility : List.of("large", "small")) {
      List<List<Run>> runsByRow = rows.stream().<List<Run>>map(_ -> new ArrayList<>()).toList();
      for (int runIndex = -1; runIndex < runCount; runIndex++) {
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
          Run run = measureRun(rows.get(rowIndex), facility);
          if (runIndex >= 0) {
            runsByRow.get(rowIndex).add(run);
          }
        }
      }
      for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
        List<Run> runs = runsByRow.get(rowIndex);
        System.out.printf(Locale.ROOT, "| %s | %,d | %s | %s | %s |%n", rows.get(rowIndex).name(), countParcels(facility),
            formatRange(runs.stream().mapToDouble(Run::p50Micros).sorted().toArray()),
            formatRange(runs.stream().mapToDouble(Run::p99Micros).sorted().toArray()),
            formatRange(runs.stream().mapToDouble(Run::cpuMicros).sorted().toArray()));
      }
    }
  }

  /** The serving thread's time includes Valkey's writes, so it is measured without them first. */
  private Run measureRun(Row row, String facility) throws Exception {
    long startCpuNanos = readCpuNanos(row.threadId());
    int idleCount = readPages(row, facility, RUN_NANOS / 3).length;
    double cpuMicros = (readCpuNanos(row.threadId()) - startCpuNanos) / 1e3 / idleCount;
    isWriting = true;
    Thread writer = Thread.ofPlatform().start(() -> writeScans(row.writer()));
    long[] nanos = readPages(row, facility, RUN_NANOS);
    isWriting = false;
    writer.join();
    return new Run(nanos[nanos.length / 2] / 1e3, nanos[nanos.length * 99 / 100] / 1e3, cpuMicros);
  }

  /** Returns the sorted latencies of pages at random positions. */
  private long[] readPages(Row row, String facility, long durationNanos) throws IOException {
    var random = new SplittableRandom();
    var nanos = new long[1 << 20];
    int count = 0;
    for (long end = System.nanoTime() + durationNanos; System.nanoTime() < end; count++) {
      long fromMillis = START_MILLIS + random.nextInt(countParcels(facility) - PAGE_SIZE);
      long startNanos = System.nanoTime();
      String page = row.reader().readPage(facility, fromMillis);
      nanos[count] = System.nanoTime() - startNanos;
      if (countOccurrences(page, facility + "-1Z") != PAGE_SIZE || !page.contains(":" + countParcels(facility))) {
        throw new IOException("%s has answered %s".formatted(row.name(), page));
      }
    }
    return Arrays.stream(nanos, 0, count).sorted().toArray();
  }

  /** Moves random parcels to the end of the large facility. */
  private void writeScans(ScanWriter writer) {
    var random = new SplittableRandom();
    for (long dueNanos = System.nanoTime(); isWriting; dueNanos += WRITE_BATCH_SIZE * 1_000_000_000L / scansPerSecond) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      try {
        writer.writeScans("large", random.ints(WRITE_BATCH_SIZE, 0, parcelCount).toArray(), nextScanId);
      } catch (IOException e) {
        e.printStackTrace();
        System.exit(1);
      }
      nextScanId += WRITE_BATCH_SIZE;
    }
  }

  private int countParcels(String facility) {
    return facility.equals("small") ? SMALL_PARCEL_COUNT : parcelCount;
  }

  private static void produceScans(KafkaProducer<String, String> producer, String facility, int[] parcels, long firstScanId) {
    for (int index = 0; index < parcels.length; index++) {
      long scanId = firstScanId + index;
      producer.send(new ProducerRecord<>("scans",
          "{\"parcel_id\":\"" + formatParcelId(facility, parcels[index]) + "\",\"scan_id\":" + scanId + ",\"event_time\":"
              + (START_MILLIS + scanId) + ",\"facility\":\"" + facility + "\",\"status\":\"ARRIVED\",\"lat\":51.13,\"lon\":-114.01}"));
    }
  }

  /** A member includes the status, which spares Valkey a second lookup. */
  private static void addMembers(Connection valkey, String facility, int[] parcels, long firstScanId) throws IOException {
    List<String> words = new ArrayList<>(List.of("ZADD", facility));
    for (int index = 0; index < parcels.length; index++) {
      words.add(Long.toString(START_MILLIS + firstScanId + index));
      words.add(formatParcelId(facility, parcels[index]) + "|ARRIVED");
    }
    valkey.runCommand(words.toArray(String[]::new));
  }

  private static String formatParcelId(String facility, int parcel) {
    return facility + "-1Z" + (1_000_000_000_000L + parcel);
  }

  private static int countOccurrences(String text, String part) {
    int count = 0;
    for (int index = text.indexOf(part); index >= 0; index = text.indexOf(part, index + 1)) {
      count++;
    }
    return count;
  }

  private static long readCpuNanos(long threadId) throws IOException {
    return Long.parseLong(Files.readString(Path.of("/proc/%d/task/%1$d/schedstat".formatted(threadId))).split(" ")[0]);
  }

  private static String formatRange(double[] sorted) {
    return String.format(Locale.ROOT, "%.0f (%.0f-%.0f)", sorted[sorted.length / 2], sorted[0], sorted[sorted.length - 1]);
  }

  /** A blocking RESP2 or HTTP/1.1 connection. */
  private static final class Connection implements AutoCloseable {
    private final Socket socket;
    private final InputStream input;

    Connection(int port) throws IOException {
      socket = new Socket(InetAddress.getLoopbackAddress(), port);
      socket.setTcpNoDelay(true);
      input = new BufferedInputStream(socket.getInputStream(), 1 << 16);
    }

    String runCommand(String... words) throws IOException {
      sendText(formatCommand(words));
      return readReply(new StringBuilder()).toString();
    }

    String readRange(String key, long minScore) throws IOException {
      sendText(formatCommand("ZCARD", key)
          + formatCommand("ZRANGE", key, "" + minScore, "+inf", "BYSCORE", "LIMIT", "0", "" + PAGE_SIZE, "WITHSCORES"));
      return readReply(readReply(new StringBuilder())).toString();
    }

    String getPath(String path) throws IOException {
      sendText("GET " + path + " HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n");
      int length = 0;
      for (String line = readLine(); !line.isEmpty(); line = readLine()) {
        if (line.regionMatches(true, 0, "content-length:", 0, 15)) {
          length = Integer.parseInt(line.substring(15).strip());
        }
      }
      return new String(input.readNBytes(length), ISO_8859_1);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }

    private static String formatCommand(String... words) {
      var command = new StringBuilder("*").append(words.length).append("\r\n");
      for (String word : words) {
        command.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
      return command.toString();
    }

    private void sendText(String text) throws IOException {
      socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private StringBuilder readReply(StringBuilder text) throws IOException {
      String line = readLine();
      switch (line.charAt(0)) {
        case '*' -> {
          for (int count = Integer.parseInt(line.substring(1)); count > 0; count--) {
            readReply(text);
          }
        }
        case '$' -> text.append(new String(input.readNBytes(Integer.parseInt(line.substring(1)) + 2), ISO_8859_1));
        default -> text.append(line);
      }
      return text;
    }

    private String readLine() throws IOException {
      var line = new StringBuilder();
      for (int value = input.read(); value != '\n'; value = input.read()) {
        if (value < 0) {
          throw new IOException("The server has closed the connection");
        }
        line.append((char) value);
      }
      return line.substring(0, line.length() - 1);
    }
  }
}
