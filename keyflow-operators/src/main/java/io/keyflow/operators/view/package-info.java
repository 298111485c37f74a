/** Renders a stage's views on the query threads. The entry point is {@link ViewReader}. */
@NullMarked
package io.keyflow.operators.view;

import org.jspecify.annotations.NullMarked;
