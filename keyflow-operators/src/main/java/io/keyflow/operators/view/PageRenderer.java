package io.keyflow.operators.view;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.StoredPage;
import java.util.HexFormat;

/** Writes the value of a paged view. docs/querying.md describes its fields. */
final class PageRenderer {
  private PageRenderer() {}

  static void renderPage(
      StoredPage page, StateDescriptor state, Codec<?> valueCodec, JsonWriter json) {
    json.beginObject();
    json.writeName("size");
    json.writeInt(page.size());
    json.writeName("first");
    json.writeBoolean(page.isFirst());
    json.writeName("next_cursor");
    if (page.nextCursor() == 0) {
      json.writeNull();
    } else {
      json.writeString(HexFormat.of().toHexDigits(page.nextCursor()));
    }
    json.writeName("items");
    json.beginArray();
    while (page.elements().hasRemaining()) {
      json.beginElement();
      if (state instanceof MapStateDescriptor<?, ?> map) {
        json.beginObject();
        json.writeName("key");
        renderElement(page.elements(), map.keyCodec(), json);
        json.writeName("value");
        renderElement(page.elements(), valueCodec, json);
        json.endObject();
      } else {
        renderElement(page.elements(), valueCodec, json);
      }
    }
    json.endArray();
    json.endObject();
  }

  private static <T> void renderElement(ByteReader elements, Codec<T> codec, JsonWriter json) {
    codec.writeJson(Elements.decodeElement(elements, codec), json);
  }
}
