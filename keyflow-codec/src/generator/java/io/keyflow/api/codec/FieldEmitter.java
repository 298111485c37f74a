package io.keyflow.api.codec;

import static io.keyflow.api.codec.HiddenClassBuilder.emitCall;

import io.keyflow.codec.CreatorParameters;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;

/**
 * Emits the instructions for one field in the methods of a {@link Codec}. A primitive goes straight
 * to the reader or writer, without boxing; any other value goes through the field's codec.
 */
final class FieldEmitter {
  // Local variable slots of the parameters of those methods.
  static final int INPUT_SLOT = 1;
  static final int RECORD_SLOT = 1;
  static final int OUTPUT_SLOT = 2;

  private final HiddenClassBuilder builder;
  private final RecordField field;
  private final MethodHandle accessor;

  FieldEmitter(HiddenClassBuilder builder, RecordField field) throws IllegalAccessException {
    this.builder = builder;
    this.field = field;
    Method accessorMethod = field.component().getAccessor();
    accessorMethod.setAccessible(true);
    accessor =
        MethodHandles.lookup()
            .unreflect(accessorMethod)
            .asType(MethodType.methodType(field.getValueType(), Object.class));
  }

  boolean isRequired() {
    return field.isRequired();
  }

  TypeKind getKind() {
    return TypeKind.from(field.getValueType());
  }

  void emitEncode(CodeBuilder code) {
    if (!field.isPrimitive()) {
      emitCodecWrite(code, "encode");
      return;
    }
    emitComponent(code.aload(OUTPUT_SLOT));
    if (getKind() == TypeKind.INT) {
      code.i2l();
    }
    emitCall(code, ByteWriter.class, "write" + getBinaryMethodSuffix());
  }

  /** Pushes the decoded value. */
  void emitDecode(CodeBuilder code) {
    if (!field.isPrimitive()) {
      emitCodecRead(code, "decode");
      return;
    }
    emitCall(code.aload(INPUT_SLOT), ByteReader.class, "read" + getBinaryMethodSuffix());
    if (getKind() == TypeKind.INT) {
      code.l2i();
    }
  }

  /**
   * Writes the name and the value, unless the value is empty.
   *
   * @param prefix the brace or comma before the name; empty if it depends on earlier values
   */
  void emitWriteMember(CodeBuilder code, String prefix) {
    Label end = code.newLabel();
    if (field.codec() instanceof OptionalCodec optional) {
      builder.emitConstant(code, OptionalCodec.class, optional);
      emitComponent(code);
      if (!optional.distinguishesNullFromAbsent()
          && CreatorParameters.isHidden(field.component())) {
        emitCall(code.aload(OUTPUT_SLOT), OptionalCodec.class, "isOmittedUnlessInView");
      } else {
        emitCall(code, OptionalCodec.class, "isOmitted");
      }
      code.ifne(end);
    } else if (field.hasOmittableWireType()) {
      builder.emitConstant(code, ConvertingCodec.class, (ConvertingCodec<?, ?>) field.codec());
      emitComponent(code);
      emitCall(code, ConvertingCodec.class, "isAbsent");
      code.ifne(end);
    }
    emitName(code.aload(OUTPUT_SLOT), prefix);
    emitCall(code, JsonWriter.class, prefix.isEmpty() ? "writeEncodedName" : "writeLiteral");
    if (field.isPrimitive()) {
      emitComponent(code.aload(OUTPUT_SLOT));
      emitCall(code, JsonWriter.class, "write" + getJsonMethodSuffix());
    } else {
      emitCodecWrite(code, "writeJson");
    }
    code.labelBinding(end);
  }

  /** Declares a local variable that holds the value of an absent field, and returns its slot. */
  int emitVariable(CodeBuilder code) {
    Object absentValue = field.getAbsentValue();
    if (field.isPrimitive()) {
      code.iconst_0().conversion(TypeKind.INT, getKind());
    } else if (absentValue != null) {
      builder.emitConstant(code, Object.class, absentValue);
    } else {
      code.aconst_null();
    }
    int slot = code.allocateLocal(getKind());
    code.storeLocal(getKind(), slot);
    return slot;
  }

  /** Makes {@code constructor} convert this field, its argument {@code index}, if it is absent. */
  MethodHandle filterAbsentValue(MethodHandle constructor, int index)
      throws ReflectiveOperationException {
    return field.hasOmittableWireType()
        ? MethodHandles.filterArguments(
            constructor,
            index,
            MethodHandles.lookup()
                .bind(field.codec(), "convertIfAbsent", MethodType.genericMethodType(1)))
        : constructor;
  }

  /** Begins an object, and pushes whether the field's name came first and has been read. */
  void emitFirstNameMatch(CodeBuilder code) {
    emitName(code.aload(INPUT_SLOT), "{");
    emitCall(code, JsonReader.class, "beginObjectWith");
  }

  /** Pushes whether a comma and the field's name came next and have been read. */
  void emitNextNameMatch(CodeBuilder code) {
    emitName(code.aload(INPUT_SLOT), ",");
    emitName(code, ", ");
    emitCall(code, JsonReader.class, "tryReadNextName");
  }

  private void emitName(CodeBuilder code, String prefix) {
    builder.emitConstant(code, JsonLiteral.class, JsonLiteral.ofName(prefix, field.getName()));
  }

  /** Pushes the parsed value. */
  void emitReadJson(CodeBuilder code) {
    if (field.isPrimitive()) {
      emitCall(code.aload(INPUT_SLOT), JsonReader.class, "read" + getJsonMethodSuffix());
    } else {
      emitCodecRead(code, "readJson");
    }
  }

  private void emitCodecRead(CodeBuilder code, String methodName) {
    builder.emitConstant(code, Codec.class, field.codec());
    emitCall(code.aload(INPUT_SLOT), Codec.class, methodName);
  }

  private void emitCodecWrite(CodeBuilder code, String methodName) {
    builder.emitConstant(code, Codec.class, field.codec());
    emitComponent(code);
    emitCall(code.aload(OUTPUT_SLOT), Codec.class, methodName);
  }

  private void emitComponent(CodeBuilder code) {
    builder.emitHandleCall(code, accessor, () -> code.aload(RECORD_SLOT));
    if (!field.isPrimitive() && !field.isNullable()) {
      code.loadConstant(
          field.component().getDeclaringRecord().getSimpleName()
              + "."
              + field.component().getName());
      emitCall(code, RecordCodec.class, "requireComponent");
    }
  }

  private String getBinaryMethodSuffix() {
    return getKind() == TypeKind.INT || getKind() == TypeKind.LONG
        ? "SignedVarLong"
        : getJsonMethodSuffix();
  }

  private String getJsonMethodSuffix() {
    return switch (getKind()) {
      case BOOLEAN -> "Boolean";
      case INT -> "Int";
      case LONG -> "Long";
      case DOUBLE -> "Double";
      default -> throw new IllegalStateException("Unsupported primitive type " + getKind());
    };
  }
}
