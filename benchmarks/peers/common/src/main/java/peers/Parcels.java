package peers;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/**
 * Binary layouts and the state transition shared by all peers.
 *
 * <p>Scan (64 bytes): scan_id, event_time, lat, lon, facility[8], status[16], note prefix[8].
 * Summary (80 bytes): scan_count, scan_checksum, latest scan. History: ring buffer of 32 scans.
 */
public final class Parcels {
  public static final String BOOTSTRAP_SERVERS = "127.0.0.1:19092";
  public static final String TOPIC = "scans";
  public static final int PARTITION_COUNT = 8;
  public static final int SCAN_BYTES = 64;
  public static final int SUMMARY_BYTES = 80;
  public static final int HISTORY_LENGTH = 32;
  public static final long CHECKSUM_MASK = (1L << 53) - 1;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  private Parcels() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  private static void putLong(byte[] bytes, int offset, long value) {
    LONG_VIEW.set(bytes, offset, value);
  }

  public static String formatParcelId(int parcelIndex) {
    return "P" + (1_000_000_000 + parcelIndex);
  }

  /** Samples floor(parcelCount * u^3) for uniform u, which approximates Zipf with exponent 2/3. */
  public static int sampleParcelIndex(SplittableRandom random, int parcelCount) {
    double uniform = random.nextDouble();
    return (int) (parcelCount * uniform * uniform * uniform);
  }

  /** Parses json into the zeroed 64-byte array scan and returns parcel_id. */
  public static String parseScan(byte[] json, byte[] scan) {
    try (JsonParser parser = JSON_FACTORY.createParser(json)) {
      String parcelId = null;
      parser.nextToken();
      for (String field; (field = parser.nextFieldName()) != null; ) {
        parser.nextToken();
        switch (field) {
          case "parcel_id" -> parcelId = parser.getText();
          case "scan_id" -> putLong(scan, 0, parser.getLongValue());
          case "event_time" -> putLong(scan, 8, parser.getLongValue());
          case "lat" -> putLong(scan, 16, parseDoubleBits(parser));
          case "lon" -> putLong(scan, 24, parseDoubleBits(parser));
          case "facility" -> copyText(parser, scan, 32, 8);
          case "status" -> copyText(parser, scan, 40, 16);
          case "note" -> copyText(parser, scan, 56, 8);
          default -> parser.skipChildren();
        }
      }
      return parcelId;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long parseDoubleBits(JsonParser parser) throws IOException {
    return Double.doubleToRawLongBits(
        com.fasterxml.jackson.core.io.NumberInput.parseDouble(
            parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength(), true));
  }

  private static void copyText(JsonParser parser, byte[] scan, int offset, int maxLength)
      throws IOException {
    char[] text = parser.getTextCharacters();
    int textOffset = parser.getTextOffset();
    int length = Math.min(maxLength, parser.getTextLength());
    for (int i = 0; i < length; i++) scan[offset + i] = (byte) text[textOffset + i];
  }

  /** Returns a new summary. previous (nullable) is not mutated, because query threads read it. */
  public static byte[] updateSummary(byte[] previous, byte[] scan) {
    byte[] summary = previous == null ? new byte[SUMMARY_BYTES] : previous.clone();
    long scanId = getLong(scan, 0);
    long eventTime = getLong(scan, 8);
    long latestTime = getLong(summary, 24);
    putLong(summary, 0, getLong(summary, 0) + 1);
    putLong(summary, 8, (getLong(summary, 8) + scanId) & CHECKSUM_MASK);
    if (eventTime > latestTime || (eventTime == latestTime && scanId > getLong(summary, 16))) {
      System.arraycopy(scan, 0, summary, 16, SCAN_BYTES);
    }
    return summary;
  }

  public static int getHistoryIndex(byte[] summary) {
    return (int) ((getLong(summary, 0) - 1) % HISTORY_LENGTH);
  }

  /**
   * Returns a full history whose entries have the entropy of generated scans in their numeric
   * fields.
   */
  public static byte[] preloadHistory(byte[] scan) {
    byte[] history = new byte[HISTORY_LENGTH * SCAN_BYTES];
    SplittableRandom random = new SplittableRandom(getLong(scan, 0));
    for (int offset = 0; offset < history.length; offset += SCAN_BYTES) {
      System.arraycopy(scan, 0, history, offset, SCAN_BYTES);
      putLong(history, offset, random.nextLong() & CHECKSUM_MASK);
      putLong(history, offset + 8, getLong(scan, 8) - random.nextInt(86_400_000));
      putLong(history, offset + 16, Double.doubleToRawLongBits(random.nextInt(900_000) / 1e4));
      putLong(history, offset + 24, Double.doubleToRawLongBits(random.nextInt(900_000) / 1e4));
    }
    return history;
  }
}
