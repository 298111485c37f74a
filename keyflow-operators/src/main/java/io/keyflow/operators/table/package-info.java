/** The rows of reference tables, and their views. */
@NullMarked
package io.keyflow.operators.table;

import org.jspecify.annotations.NullMarked;
