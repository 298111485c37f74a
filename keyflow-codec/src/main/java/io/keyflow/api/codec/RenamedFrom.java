package io.keyflow.api.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Gives a record component the stored values of a field that had another JSON name. It applies to
 * state and to held and rejected events. JSON input and output use only the new name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface RenamedFrom {
  /** The JSON names that the field had in earlier jobs. */
  String[] value();
}
