package io.keyflow.operators.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.state.store.Elements;
import io.keyflow.state.table.StoredRange;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The text of cursors. That of a list or a map is a position in 16 hexadecimal digits. That of a
 * sorted map is the range that remains to be read, with a checksum that includes the state's
 * versioned name and the key. It refers to no memory and no worker, so it lasts as long as its
 * state.
 */
final class PageCursors {
  private static final int POSITION_DIGITS = 16;

  private PageCursors() {}

  /** Returns the empty string for the first page. */
  static String getCursor(Map<String, String> parameters) {
    return parameters.getOrDefault("cursor", "");
  }

  static String formatPosition(long position) {
    return HexFormat.of().toHexDigits(position);
  }

  /** Returns 0 for the empty cursor of the first page. */
  static long parsePosition(String cursor) {
    if (cursor.isEmpty()) {
      return 0;
    }
    if (cursor.length() != POSITION_DIGITS || !cursor.chars().allMatch(HexFormat::isHexDigit)) {
      throw createInvalidCursorError(cursor);
    }
    return HexFormat.fromHexDigitsToLong(cursor);
  }

  static String formatRange(StoredRange range, String stateName, String key) {
    var output = new ByteWriter();
    output.writeBoolean(range.isDescending());
    Elements.writeElement(output, range.lower(), 0, range.lower().length);
    byte[] upper = range.upper();
    output.writeBoolean(upper != null);
    if (upper != null) {
      Elements.writeElement(output, upper, 0, upper.length);
    }
    var checksum = new CRC32C();
    checksum.update((stateName + '\0' + key).getBytes(UTF_8));
    checksum.update(output.getArray(), 0, output.getPosition());
    output.writeInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }

  static StoredRange parseRange(String cursor, int limit, String stateName, String key) {
    StoredRange range;
    try {
      var input = new ByteReader(Base64.getUrlDecoder().decode(cursor));
      boolean isDescending = input.readBoolean();
      byte[] lower = Elements.readElement(input);
      byte[] upper = input.readBoolean() ? Elements.readElement(input) : null;
      range = new StoredRange(lower, upper, isDescending, limit);
    } catch (DecodeException | IllegalArgumentException _) {
      throw createInvalidCursorError(cursor);
    }
    if (!formatRange(range, stateName, key).equals(cursor)) {
      throw createInvalidCursorError(cursor);
    }
    return range;
  }

  private static InvalidParameterException createInvalidCursorError(String cursor) {
    return new InvalidParameterException(
        "Invalid cursor %s. Expected the next_cursor of a page of this view and key. If a deployment has changed the types of an index, start at the first page."
            .formatted(DecodeException.quoteText(cursor)));
  }
}
