package io.keyflow.avro;

import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.specific.AvroGenerated;
import org.apache.avro.specific.SpecificFixed;
import org.apache.avro.specific.SpecificRecord;
import org.apache.avro.util.ClassSecurityValidator;

/** Isolates the use of Avro 1.12.2's API, so that other classes link with earlier versions. */
final class GeneratedClasses {
  private GeneratedClasses() {}

  /** Avro instantiates a class that a schema names only if it is trusted. */
  static void trustClasses() {
    ClassSecurityValidator.setGlobal(
        ClassSecurityValidator.composite(
            ClassSecurityValidator.getGlobal(), GeneratedClasses::isGeneratedClass));
  }

  /** The enums of older Avro compilers implement no interface. */
  private static boolean isGeneratedClass(Class<?> type) {
    return SpecificRecord.class.isAssignableFrom(type)
        || SpecificFixed.class.isAssignableFrom(type)
        || (type.isEnum()
            && (GenericEnumSymbol.class.isAssignableFrom(type)
                || type.isAnnotationPresent(AvroGenerated.class)));
  }
}
