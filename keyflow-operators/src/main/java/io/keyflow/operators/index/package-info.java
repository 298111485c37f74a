/**
 * Keeps the indexes of a stage equal to a function of its state (Q7). {@link IndexWriter} derives
 * the updates of one key, and {@link StageIndexes} visits the keys that no event reaches.
 */
@NullMarked
package io.keyflow.operators.index;

import org.jspecify.annotations.NullMarked;
