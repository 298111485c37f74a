package io.keyflow.api.codec;

/** Reads a number from a JSON string too. See {@link JsonQuoted}. */
record QuotedCodec<T>(Codec<T> numberCodec) implements ImmutableValueCodec<T> {
  static boolean isNumeric(Codec<?> codec) {
    return switch (codec.getSchema().kind()) {
      case INT, LONG, FLOAT, DOUBLE, NUMBER -> true;
      default -> false;
    };
  }

  @Override
  public void encode(T value, ByteWriter output) {
    numberCodec.encode(value, output);
  }

  @Override
  public T decode(ByteReader input) {
    return numberCodec.decode(input);
  }

  @Override
  public void writeJson(T value, JsonWriter output) {
    numberCodec.writeJson(value, output);
  }

  @Override
  public T readJson(JsonReader input) {
    return input.peekToken() == '"'
        ? input.readQuotedNumber(numberCodec)
        : numberCodec.readJson(input);
  }

  @Override
  public Schema getSchema() {
    return numberCodec.getSchema();
  }
}
