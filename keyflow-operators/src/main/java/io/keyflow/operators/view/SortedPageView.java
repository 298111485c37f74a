package io.keyflow.operators.view;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.evolution.SortKeyFormat;
import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.api.graph.SortedPages;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.KeyState;
import io.keyflow.state.table.StoredRange;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Interprets the queries of a sorted map's paged view, and renders its pages. Immutable. */
final class SortedPageView<K, V, I> {
  private static final List<String> PARAMETER_NAMES =
      List.of("cursor", "limit", "order", "from", "to");

  private final SortedPages<K, V, I> pages;
  private final SortedMapStateDescriptor<K, V> descriptor;
  private final Codec<I> itemCodec;
  private final int slot;
  private final String versionedName;
  private final SortKeyFormat keyFormat;

  SortedPageView(SortedPages<K, V, I> pages, Codec<I> itemCodec, StateSlots slots) {
    this.pages = pages;
    this.itemCodec = itemCodec;
    descriptor = pages.state();
    slot = slots.getSlot(descriptor);
    versionedName = slots.getVersionedName(descriptor);
    keyFormat = new SortKeyFormat(descriptor.name(), descriptor.keyCodec().getSchema());
  }

  /**
   * Returns the entries that a query selects.
   *
   * @throws InvalidParameterException if the cursor or a parameter is invalid
   */
  StoredRange parseQuery(String key, Map<String, String> parameters) {
    InvalidParameterException.checkNames(parameters.keySet(), PARAMETER_NAMES);
    int limit = PageRenderer.parseLimit(parameters, pages.pageSize());
    String order = parameters.get("order");
    if (order != null && !order.equals("asc") && !order.equals("desc")) {
      throw new InvalidParameterException(
          "Invalid parameter order: Expected asc or desc, found "
              + DecodeException.quoteText(order));
    }
    String cursor = PageCursors.getCursor(parameters);
    boolean isDescending = "desc".equals(order);
    StoredRange range =
        cursor.isEmpty()
            ? StoredRange.ofAllKeys(isDescending, limit)
            : PageCursors.parseRange(cursor, limit, versionedName, key);
    if (order != null && range.isDescending() != isDescending) {
      throw new InvalidParameterException(
          "The cursor continues pages of the opposite order to order=%s. Omit one of them."
              .formatted(order));
    }
    byte[] lower = parseBound(parameters, "from");
    return (lower == null ? range : range.restrictLower(lower))
        .restrictUpper(parseBound(parameters, "to"));
  }

  void renderPage(KeyState state, StoredRange range, boolean isFirst, JsonWriter json) {
    // Read before the conversion of the entries, during which a hot key would change.
    int size = state.getMapSize(slot);
    // The additional entry shows whether there is a next page.
    ByteReader entries = state.readSortedEntries(slot, range.withLimit(range.limit() + 1));
    PageRenderer.beginPage(size, isFirst, findNextCursor(state, range, entries), json);
    BiFunction<K, V, I> itemMapper = pages.itemMapper();
    for (int index = 0; index < range.limit() && entries.hasRemaining(); index++) {
      json.beginElement();
      if (itemMapper == null) {
        PageRenderer.renderEntry(entries, descriptor.keyCodec(), descriptor.valueCodec(), json);
      } else {
        K mapKey = Elements.decodeElement(entries, descriptor.keyCodec());
        V value = Elements.decodeElement(entries, descriptor.valueCodec());
        itemCodec.writeJson(itemMapper.apply(mapKey, value), json);
      }
    }
    PageRenderer.endPage(json);
  }

  /** Leaves the position of {@code entries} as it is. */
  private @Nullable String findNextCursor(KeyState state, StoredRange range, ByteReader entries) {
    var input =
        new ByteReader().wrap(entries.getArray(), entries.getPosition(), entries.getRemaining());
    int lastKeyPosition = 0;
    for (int index = 0; index < range.limit() && input.hasRemaining(); index++) {
      lastKeyPosition = input.getPosition();
      input.skipBytes(input.readVarInt());
      input.skipBytes(input.readVarInt());
    }
    if (!input.hasRemaining()) {
      return null;
    }
    input.setPosition(lastKeyPosition);
    byte[] lastKey = keyFormat.toStoredKey(Elements.readElement(input));
    return PageCursors.formatRange(range.skipThrough(lastKey), versionedName, state.getKey());
  }

  private byte @Nullable [] parseBound(Map<String, String> parameters, String name) {
    String text = parameters.get(name);
    try {
      return text == null ? null : keyFormat.parsePrefix(text);
    } catch (DecodeException | ArithmeticException e) {
      throw new InvalidParameterException(
          "Invalid parameter %s: %s".formatted(name, e.getMessage()));
    }
  }
}
