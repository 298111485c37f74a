package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Schema;

/**
 * Converts one value between two binary forms. Implementations are immutable and shared by all
 * threads.
 */
@FunctionalInterface
public interface ValueConverter {
  /**
   * Reads a value in the stored form from {@code input}, which ends with it, and appends the
   * current form to {@code output}.
   */
  void convert(ByteReader input, ByteWriter output);

  /**
   * Returns the converter from {@code stored} to {@code current}.
   *
   * @param path names the value in error messages
   * @throws IncompatibleSchemaException if there is none
   */
  static ValueConverter create(String path, Schema stored, Schema current) {
    RenamedFields.checkRenamesApplied(path, stored, current);
    Schema renamed = RenamedFields.applyRenames(stored, current);
    if (renamed.equals(current)) {
      ConverterCompiler.checkConverterNames(path, renamed, current);
      return (input, output) -> output.writeBytes(input.readBytes(input.getRemaining()));
    }
    RenamedFields.checkNotRenamed(path, renamed, current);
    ValueConverter converter = ConverterCompiler.FOR_STATE.compile(path, renamed, current);
    ConverterCompiler.checkSetElements(path, renamed, current);
    return converter;
  }

  /**
   * Like {@link #create}, for an event, which keeps its schema through any number of upgrades.
   * Beside removed fields, it accepts added optional ones of other types. The converter throws
   * {@link IncompatibleSchemaException} for an event that lacks a required field.
   */
  static ValueConverter createForEvent(String path, Schema stored, Schema current) {
    RenamedFields.checkRenamesApplied(path, stored, current);
    Schema renamed = RenamedFields.applyRenames(stored, current);
    if (renamed.equals(current)) {
      return create(path, stored, current);
    }
    if (!RenamedFields.addsOnlyUnrelatedOptionalFields(renamed, current)) {
      RenamedFields.checkNotRenamed(path, renamed, current);
    }
    return ConverterCompiler.FOR_EVENTS.compile(path, renamed, current);
  }
}
