package io.keyflow.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** One component of a record, and the method handles that read and write it without boxing. */
final class RecordField {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

  /**
   * The suffix of the reader and writer methods for each primitive type, as in {@code readLong}.
   */
  private static final Map<Class<?>, String> METHOD_SUFFIXES =
      Map.of(
          boolean.class, "Boolean", int.class, "Int", long.class, "Long", double.class, "Double");

  private final RecordComponent component;
  private final Codec<Object> codec;
  private final String name;

  RecordField(RecordComponent component, Codec<Object> codec) {
    this.component = component;
    this.codec = codec;
    JsonName jsonName = component.getAnnotation(JsonName.class);
    this.name =
        jsonName != null
            ? jsonName.value()
            : WORD_BOUNDARY.matcher(component.getName()).replaceAll("_").toLowerCase(Locale.ROOT);
  }

  String getName() {
    return name;
  }

  Class<?> getType() {
    return component.getType();
  }

  Codec<Object> getCodec() {
    return codec;
  }

  /** Returns the quoted name and a colon. */
  byte[] encodeName() {
    var output = new ByteWriter();
    new JsonWriter(output).writeString(name);
    output.writeByte(':');
    return output.toByteArray();
  }

  /** Returns a handle of type {@code (ByteReader) -> component}. */
  MethodHandle createDecoder() throws ReflectiveOperationException {
    MethodHandle reader;
    if (isVarLong()) {
      reader = LOOKUP.findVirtual(ByteReader.class, "readSignedVarLong", methodType(long.class));
    } else if (getType().isPrimitive()) {
      reader =
          LOOKUP.findVirtual(
              ByteReader.class, "read" + METHOD_SUFFIXES.get(getType()), methodType(getType()));
    } else {
      reader =
          LOOKUP
              .findVirtual(Codec.class, "decode", methodType(Object.class, ByteReader.class))
              .bindTo(codec);
    }
    return MethodHandles.explicitCastArguments(reader, methodType(getType(), ByteReader.class));
  }

  /** Returns a handle of type {@code (Object record, ByteWriter) -> void}. */
  MethodHandle createEncoder() throws ReflectiveOperationException {
    return applyToComponent(
        isVarLong()
            ? findPrimitiveWriter(ByteWriter.class, "writeSignedVarLong", long.class)
            : findValueWriter(ByteWriter.class, "encode"));
  }

  /**
   * Returns a handle of type {@code (Object record, JsonWriter) -> void} that writes name and
   * value, unless the value is empty.
   */
  MethodHandle createJsonWriter() throws ReflectiveOperationException {
    MethodHandle writeName =
        LOOKUP.findVirtual(
            JsonWriter.class, "writeEncodedName", methodType(void.class, byte[].class));
    MethodHandle writeMember =
        MethodHandles.foldArguments(
            findValueWriter(JsonWriter.class, "writeJson"),
            1,
            MethodHandles.insertArguments(writeName, 1, (Object) encodeName()));
    if (codec instanceof OptionalCodec) {
      MethodHandle isEmpty = LOOKUP.bind(codec, "isEmpty", methodType(boolean.class, Object.class));
      writeMember =
          MethodHandles.guardWithTest(
              isEmpty, MethodHandles.empty(writeMember.type()), writeMember);
    }
    return applyToComponent(writeMember);
  }

  private boolean isVarLong() {
    return getType() == int.class || getType() == long.class;
  }

  /** Returns a handle of type {@code (value, output) -> void}. */
  private MethodHandle findValueWriter(Class<?> outputType, String codecMethodName)
      throws ReflectiveOperationException {
    return getType().isPrimitive()
        ? findPrimitiveWriter(outputType, "write" + METHOD_SUFFIXES.get(getType()), getType())
        : LOOKUP
            .findVirtual(
                Codec.class, codecMethodName, methodType(void.class, Object.class, outputType))
            .bindTo(codec);
  }

  private static MethodHandle findPrimitiveWriter(
      Class<?> outputType, String methodName, Class<?> valueType)
      throws ReflectiveOperationException {
    MethodHandle writer =
        LOOKUP.findVirtual(outputType, methodName, methodType(void.class, valueType));
    return MethodHandles.permuteArguments(
        writer, methodType(void.class, valueType, outputType), 1, 0);
  }

  /** Makes a handle whose first parameter is this component's value take the record instead. */
  private MethodHandle applyToComponent(MethodHandle target) throws ReflectiveOperationException {
    component.getAccessor().setAccessible(true);
    MethodHandle accessor =
        LOOKUP
            .unreflect(component.getAccessor())
            .asType(methodType(target.type().parameterType(0), Object.class));
    boolean isNullable = codec instanceof OptionalCodec optional && optional.isEmpty(null);
    if (!getType().isPrimitive() && !isNullable) {
      String message =
          "%s.%s is null. Annotate it with @Nullable or give it a value."
              .formatted(component.getDeclaringRecord().getSimpleName(), component.getName());
      MethodHandle nullCheck =
          LOOKUP.findStatic(
              Objects.class,
              "requireNonNull",
              methodType(Object.class, Object.class, String.class));
      accessor =
          MethodHandles.filterReturnValue(
              accessor, MethodHandles.insertArguments(nullCheck, 1, message));
    }
    return MethodHandles.filterArguments(target, 0, accessor);
  }
}
