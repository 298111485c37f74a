package io.keyflow.operators.view;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.api.graph.PagedState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.StoredPage;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the value of a paged view. docs/querying.md describes its fields. */
final class PageRenderer {
  private static final Pattern LIMIT_PATTERN = Pattern.compile("[0-9]{1,9}");

  private PageRenderer() {}

  /** Returns the parameter {@code limit}, or {@code pageSize} if the query has none. */
  static int parseLimit(Map<String, String> parameters, int pageSize) {
    String text = parameters.get("limit");
    if (text == null) {
      return pageSize;
    }
    int limit = LIMIT_PATTERN.matcher(text).matches() ? Integer.parseInt(text) : 0;
    int maxLimit = Math.max(pageSize, PagedState.MAX_LIMIT);
    if (limit < 1 || limit > maxLimit) {
      throw new InvalidParameterException(
          "Invalid parameter limit: Expected an integer from 1 to %d, found %s"
              .formatted(maxLimit, DecodeException.quoteText(text)));
    }
    return limit;
  }

  static void renderPage(
      StoredPage page, StateDescriptor state, Codec<?> valueCodec, JsonWriter json) {
    String nextCursor =
        page.nextCursor() == 0 ? null : PageCursors.formatPosition(page.nextCursor());
    beginPage(page.size(), page.isFirst(), nextCursor, json);
    while (page.elements().hasRemaining()) {
      json.beginElement();
      if (state instanceof MapStateDescriptor<?, ?> map) {
        renderEntry(page.elements(), map.keyCodec(), valueCodec, json);
      } else {
        renderElement(page.elements(), valueCodec, json);
      }
    }
    endPage(json);
  }

  /** Writes everything before the first item. */
  static void beginPage(int size, boolean isFirst, @Nullable String nextCursor, JsonWriter json) {
    json.beginObject();
    json.writeName("size");
    json.writeInt(size);
    json.writeName("first");
    json.writeBoolean(isFirst);
    json.writeName("next_cursor");
    if (nextCursor == null) {
      json.writeNull();
    } else {
      json.writeString(nextCursor);
    }
    json.writeName("items");
    json.beginArray();
  }

  static void endPage(JsonWriter json) {
    json.endArray();
    json.endObject();
  }

  static void renderEntry(
      ByteReader elements, Codec<?> keyCodec, Codec<?> valueCodec, JsonWriter json) {
    json.beginObject();
    json.writeName("key");
    renderElement(elements, keyCodec, json);
    json.writeName("value");
    renderElement(elements, valueCodec, json);
    json.endObject();
  }

  private static <T> void renderElement(ByteReader elements, Codec<T> codec, JsonWriter json) {
    codec.writeJson(Elements.decodeElement(elements, codec), json);
  }
}
