package io.keyflow.api.codec;

import static io.keyflow.api.codec.HiddenClassBuilder.describeClass;
import static io.keyflow.api.codec.HiddenClassBuilder.emitCall;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Generates the {@link RecordCodec} of one record type. Values stay in local variables, and every
 * call has a constant target, however many record types a job has.
 *
 * <p>Thread ownership: one thread generates one codec.
 */
final class RecordCodecGenerator {
  /**
   * The JIT compilers take seconds for the generated {@code readJson} of a wide record, or fail.
   * See {@code journal/codecs.md}.
   */
  private static final int MAX_READ_JSON_FIELDS = 16;

  private final HiddenClassBuilder builder = new HiddenClassBuilder(RecordCodec.class);
  private final List<FieldEmitter> fields = new ArrayList<>();
  private final MethodHandle constructor;

  private RecordCodecGenerator(Class<?> type, List<RecordField> recordFields)
      throws ReflectiveOperationException {
    Constructor<?> canonicalConstructor =
        type.getDeclaredConstructor(
            recordFields.stream()
                .map(field -> field.component().getType())
                .toArray(Class<?>[]::new));
    canonicalConstructor.setAccessible(true);
    MethodHandle handle =
        MethodHandles.lookup()
            .unreflectConstructor(canonicalConstructor)
            .asType(
                MethodType.methodType(
                    Object.class,
                    recordFields.stream().<Class<?>>map(RecordField::getValueType).toList()));
    for (RecordField field : recordFields) {
      var emitter = new FieldEmitter(builder, field);
      handle = emitter.filterAbsentValue(handle, fields.size());
      fields.add(emitter);
    }
    constructor = handle;
  }

  /** Instantiated by {@link RecordCodecFactory#load}. */
  static final class Factory implements RecordCodecFactory {
    @Override
    public Codec<?> createCodec(Class<?> type, List<RecordField> fields) {
      return generateCodec(type, fields);
    }
  }

  private static Codec<?> generateCodec(Class<?> type, List<RecordField> fields) {
    try {
      var generator = new RecordCodecGenerator(type, fields);
      HiddenClassBuilder builder = generator.builder;
      builder.implementMethod(Codec.class, "encode", generator::emitEncode);
      builder.implementMethod(Codec.class, "decode", generator::emitDecode);
      builder.implementMethod(Codec.class, "writeJson", generator::emitWriteJson);
      if (!fields.isEmpty() && fields.size() <= MAX_READ_JSON_FIELDS) {
        builder.implementMethod(Codec.class, "readJson", generator::emitReadJson);
      }
      return (Codec<?>)
          builder.createInstance(type.getSimpleName(), type, fields, generator.constructor);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot access the components of " + type.getName(), e);
    }
  }

  private void emitEncode(CodeBuilder code) {
    fields.forEach(field -> field.emitEncode(code));
    code.return_();
  }

  private void emitDecode(CodeBuilder code) {
    builder.emitHandleCall(
        code, constructor, () -> fields.forEach(field -> field.emitDecode(code)));
    code.areturn();
  }

  private void emitWriteJson(CodeBuilder code) {
    String prefix = "{";
    if (fields.isEmpty() || !fields.getFirst().isRequired()) {
      emitCall(code.aload(FieldEmitter.OUTPUT_SLOT), JsonWriter.class, "beginObject");
      prefix = "";
    }
    for (FieldEmitter field : fields) {
      field.emitWriteMember(code, prefix);
      if (field.isRequired()) {
        prefix = ",";
      }
    }
    emitCall(code.aload(FieldEmitter.OUTPUT_SLOT), JsonWriter.class, "endObject");
    code.return_();
  }

  private void emitReadJson(CodeBuilder code) {
    int[] valueSlots = fields.stream().mapToInt(field -> field.emitVariable(code)).toArray();
    int readFieldsSlot = code.allocateLocal(TypeKind.INT);
    code.iconst_0().istore(readFieldsSlot);
    emitMemberLoop(code, valueSlots, readFieldsSlot);
    emitCall(
        code.aload(0).iload(readFieldsSlot).iconst_0(), RecordCodec.class, "checkRequiredFields");
    emitReturnOfRecord(code, valueSlots);
  }

  /**
   * Emits a loop in which fields that come in declaration order fall through without a lookup.
   *
   * <pre>{@code
   * for (int index = input.beginObjectWith(NAME_0) ? 0 : advanceToField(input);
   *     index >= 0;
   *     index = advanceToField(input)) {
   *   switch (index) {
   *     case 0: value0 = ...; if (!input.tryReadNextName(NAME_1)) break;
   *     case 1: value1 = ...;
   *   }
   * }
   * }</pre>
   */
  private void emitMemberLoop(CodeBuilder code, int[] valueSlots, int readFieldsSlot) {
    Label lookup = code.newLabel();
    Label dispatch = code.newLabel();
    Label end = code.newLabel();
    List<SwitchCase> cases =
        IntStream.range(0, fields.size())
            .mapToObj(index -> SwitchCase.of(index, code.newLabel()))
            .toList();
    fields.getFirst().emitFirstNameMatch(code.iconst_0());
    code.ifne(dispatch).pop();
    emitAdvanceToField(code);
    code.labelBinding(dispatch).lookupswitch(end, cases);
    for (int index = 0; index < fields.size(); index++) {
      code.labelBinding(cases.get(index).target());
      emitReadField(code, index, valueSlots[index], readFieldsSlot);
      if (index + 1 < fields.size()) {
        fields.get(index + 1).emitNextNameMatch(code);
        code.ifeq(lookup);
      } else {
        emitAdvanceToField(code.labelBinding(lookup));
        code.goto_(dispatch);
      }
    }
    code.labelBinding(end);
  }

  private static void emitAdvanceToField(CodeBuilder code) {
    emitCall(code.aload(0).aload(FieldEmitter.INPUT_SLOT), RecordCodec.class, "advanceToField");
  }

  private void emitReadField(CodeBuilder code, int index, int valueSlot, int readFieldsSlot) {
    FieldEmitter field = fields.get(index);
    code.trying(
        body -> {
          emitCall(
              body.iload(readFieldsSlot).loadConstant(index), RecordCodec.class, "markFieldAsRead");
          field.emitReadJson(body.istore(readFieldsSlot));
          body.storeLocal(field.getKind(), valueSlot);
        },
        catches ->
            catches.catching(
                describeClass(DecodeException.class),
                handler -> {
                  handler.aload(0).swap().loadConstant(index);
                  emitCall(handler, RecordCodec.class, "createFieldError");
                  handler.athrow();
                }));
  }

  private void emitReturnOfRecord(CodeBuilder code, int[] valueSlots) {
    Label start = code.newBoundLabel();
    builder.emitHandleCall(
        code,
        constructor,
        () -> {
          for (int index = 0; index < valueSlots.length; index++) {
            code.loadLocal(fields.get(index).getKind(), valueSlots[index]);
          }
        });
    Label handler = code.areturn().newBoundLabel();
    emitCall(code.aload(0).swap(), RecordCodec.class, "createConstructorError");
    code.athrow().exceptionCatch(start, handler, handler, describeClass(Exception.class));
  }
}
