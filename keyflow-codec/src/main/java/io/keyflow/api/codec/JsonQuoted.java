package io.keyflow.api.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Also reads the numbers of a component from strings, such as {@code "123"}. It applies to elements
 * and optional values too, but not within nested records. Numbers are written without quotes.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface JsonQuoted {}
