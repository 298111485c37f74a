package io.keyflow.api.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Selects how JSON names derive from Java names, unless a member has a {@link JsonName}. On a class
 * or a package it applies to all records within. An enum follows only its own annotation.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.PACKAGE})
public @interface JsonNameStyle {
  Style value();

  /** The forms of the component {@code parcelId} or the constant {@code PARCEL_ID}. */
  enum Style {
    /** The Java name. The default of constants. */
    UNCHANGED,
    /** {@code parcel_id}. The default of components. */
    SNAKE_CASE,
    /** {@code PARCEL_ID}. */
    UPPER_SNAKE_CASE,
    /** {@code parcel-id}. */
    KEBAB_CASE,
    /** {@code parcelId}. */
    CAMEL_CASE,
    /** {@code ParcelId}. */
    PASCAL_CASE
  }
}
