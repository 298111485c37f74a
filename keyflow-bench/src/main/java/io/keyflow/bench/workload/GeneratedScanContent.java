package io.keyflow.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.Json;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Synthetic content: tracking numbers in three formats, about 500 facilities that each belong to
 * one partition, random coordinates, and a note on one scan in twenty.
 */
public final class GeneratedScanContent implements ScanContent {
  private static final int MIN_FACILITY_COUNT = 500;
  private static final int SCANS_PER_NOTE = 20;
  private static final long MIN_SERIAL_NUMBER = 1_000_000_000L;
  private static final List<String> ID_PREFIXES = List.of("P", "JD01", "1Z999AA1");
  private static final List<String> CITIES =
      List.of("YYC", "YVR", "YYZ", "YUL", "SEA", "LAX", "ORD", "MEM");
  private static final List<String> FACILITY_TYPES = List.of("SORT", "HUB", "DC");
  private static final List<String> STATUSES =
      List.of("PICKED_UP", "IN_TRANSIT", "ARRIVED", "DEPARTED", "OUT_FOR_DELIVERY", "DELIVERED");
  private static final List<String> NOTES =
      List.of(
          "label damaged",
          "reweighed",
          "déposé à la réception",
          "left at \"door B\"\\rear\nsigned",
          "不在のため再配達 📦");

  private final byte[][] encodedIdPrefixes =
      ID_PREFIXES.stream().map(prefix -> ("\"" + prefix).getBytes(UTF_8)).toArray(byte[][]::new);
  private final byte[][] encodedStatuses = encodeFragments(",\"status\":", STATUSES, ",\"lat\":");
  private final byte[] encodedLongitudePrefix = ",\"lon\":-".getBytes(UTF_8);
  private final byte[][] encodedNotes = encodeFragments(",\"note\":", NOTES, "");
  private final int partitionCount;
  private final int facilitiesPerPartition;
  private final List<String> facilities;
  private final byte[][] encodedFacilities;

  public GeneratedScanContent(int partitionCount) {
    this.partitionCount = partitionCount;
    facilitiesPerPartition = Math.ceilDiv(MIN_FACILITY_COUNT, partitionCount);
    facilities =
        IntStream.range(0, facilitiesPerPartition * partitionCount)
            .mapToObj(GeneratedScanContent::formatFacility)
            .toList();
    encodedFacilities = encodeFragments(",\"facility\":", facilities, "");
  }

  @Override
  public String getParcelId(int parcelIndex) {
    return ID_PREFIXES.get(parcelIndex % ID_PREFIXES.size()) + getSerialNumber(parcelIndex);
  }

  @Override
  public Scan createScan(
      int parcelIndex, long scanId, long eventTime, int partition, long randomBits) {
    Selection selection = selectFields(partition, randomBits);
    return new Scan(
        getParcelId(parcelIndex),
        scanId,
        eventTime,
        facilities.get(selection.facilityIndex()),
        STATUSES.get(selection.statusIndex()),
        selection.latitudeE4() / 1e4,
        -selection.longitudeE4() / 1e4,
        selection.noteIndex() < NOTES.size() ? NOTES.get(selection.noteIndex()) : null);
  }

  @Override
  public void appendParcelId(int parcelIndex, JsonBuffer output) {
    output
        .appendBytes(encodedIdPrefixes[parcelIndex % encodedIdPrefixes.length])
        .appendNumber(getSerialNumber(parcelIndex))
        .appendCharacter('"');
  }

  @Override
  public void appendRemainingFields(int partition, long randomBits, JsonBuffer output) {
    Selection selection = selectFields(partition, randomBits);
    output.appendBytes(encodedFacilities[selection.facilityIndex()]);
    output.appendBytes(encodedStatuses[selection.statusIndex()]);
    appendCoordinate(selection.latitudeE4(), output);
    output.appendBytes(encodedLongitudePrefix);
    appendCoordinate(selection.longitudeE4(), output);
    if (selection.noteIndex() < encodedNotes.length) {
      output.appendBytes(encodedNotes[selection.noteIndex()]);
    }
    output.appendCharacter('}');
  }

  /** Coordinates are in units of 0.0001 degrees. A {@code noteIndex} out of range means no note. */
  private record Selection(
      int facilityIndex, int statusIndex, int latitudeE4, int longitudeE4, int noteIndex) {}

  private Selection selectFields(int partition, long randomBits) {
    long coordinateBits = RandomBits.mixBits(randomBits);
    return new Selection(
        partition + partitionCount * RandomBits.selectIndex(randomBits, facilitiesPerPartition),
        RandomBits.selectIndex(randomBits << 20, STATUSES.size()),
        selectCoordinate(coordinateBits, 25, 60),
        selectCoordinate(coordinateBits << 32, 60, 125),
        RandomBits.selectIndex(randomBits << 40, NOTES.size() * SCANS_PER_NOTE));
  }

  /** The fraction is in 1000..9999, so that it is printed without padding. */
  private static int selectCoordinate(long bits, int minDegrees, int maxDegrees) {
    int degrees = minDegrees + RandomBits.selectIndex(bits, maxDegrees - minDegrees);
    return degrees * 10_000 + 1_000 + RandomBits.selectIndex(bits << 12, 9_000);
  }

  private static void appendCoordinate(int coordinateE4, JsonBuffer output) {
    output
        .appendNumber(coordinateE4 / 10_000)
        .appendCharacter('.')
        .appendNumber(coordinateE4 % 10_000);
  }

  /** Multiplication by an odd number permutes the 32-bit integers, so serial numbers are unique. */
  private static long getSerialNumber(int parcelIndex) {
    return MIN_SERIAL_NUMBER + Integer.toUnsignedLong(parcelIndex * 0x9E3779B1);
  }

  public static String formatFacility(int facilityIndex) {
    int indexInCity = facilityIndex / CITIES.size();
    return CITIES.get(facilityIndex % CITIES.size())
        + "-"
        + FACILITY_TYPES.get(indexInCity % FACILITY_TYPES.size())
        + "-"
        + (1 + indexInCity / FACILITY_TYPES.size());
  }

  private static byte[][] encodeFragments(String prefix, List<String> values, String suffix) {
    return values.stream()
        .map(value -> (prefix + Json.MAPPER.writeValueAsString(value) + suffix).getBytes(UTF_8))
        .toArray(byte[][]::new);
  }
}
