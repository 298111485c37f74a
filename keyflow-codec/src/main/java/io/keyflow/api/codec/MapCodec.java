package io.keyflow.api.codec;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Stores the entry count and the entries in iteration order, and renders an object. */
record MapCodec<K, V>(Codec<K> keyCodec, Codec<V> valueCodec, boolean hasNumericKeys)
    implements Codec<Map<K, V>> {
  MapCodec(Codec<K> keyCodec, Codec<V> valueCodec) {
    this(
        keyCodec,
        valueCodec,
        switch (keyCodec.getSchema().kind()) {
          case STRING, ENUM -> false;
          case INT, LONG -> true;
          default ->
              throw new IllegalArgumentException(
                  "No codec for java.util.Map with keys of type %s. Use strings, enums, integers, UUIDs or times."
                      .formatted(keyCodec.getSchema()));
        });
  }

  @Override
  public void encode(Map<K, V> value, ByteWriter output) {
    output.writeVarInt(value.size());
    for (Map.Entry<K, V> entry : value.entrySet()) {
      keyCodec.encode(entry.getKey(), output);
      valueCodec.encode(entry.getValue(), output);
    }
  }

  @Override
  public Map<K, V> decode(ByteReader input) {
    Map<K, V> entries = new LinkedHashMap<>();
    for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
      entries.put(keyCodec.decode(input), valueCodec.decode(input));
    }
    return entries;
  }

  @Override
  public void writeJson(Map<K, V> value, JsonWriter output) {
    output.beginObject();
    for (Map.Entry<K, V> entry : value.entrySet()) {
      output.writeName(keyCodec, entry.getKey());
      valueCodec.writeJson(entry.getValue(), output);
    }
    output.endObject();
  }

  @Override
  public Map<K, V> readJson(JsonReader input) {
    Map<K, V> entries = new LinkedHashMap<>();
    var duplicates =
        new DuplicateDetector<>(entries.keySet(), keyCodec, /* comparesEncodings= */ false);
    input.beginObject();
    while (input.advanceToMember()) {
      int startOffset = input.getPosition();
      K name = hasNumericKeys ? input.readQuotedNumber(keyCodec) : keyCodec.readJson(input);
      boolean isDuplicate = duplicates.isDuplicate(name, input, startOffset);
      input.expectToken(':', "':'");
      try {
        if (isDuplicate) {
          throw new DecodeException("The key appears more than once");
        }
        V value = valueCodec.readJson(input);
        int previousSize = entries.size();
        V replaced = entries.put(name, value);
        if (entries.size() == previousSize && !Objects.deepEquals(replaced, value)) {
          throw new DecodeException(
              "The @JsonFallback constant stands for several keys with different values. Use String keys to keep them all.");
        }
      } catch (DecodeException e) {
        throw e.withLocation("Key " + DecodeException.quoteText(String.valueOf(name)));
      }
    }
    return entries;
  }

  @Override
  public Schema getSchema() {
    return Schema.of(Schema.Kind.MAP, keyCodec.getSchema(), valueCodec.getSchema());
  }
}
