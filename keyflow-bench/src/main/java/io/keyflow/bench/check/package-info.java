/**
 * Checks of the promises P1-P6 against what is visible from outside a cluster: answers ({@link
 * AnswerChecker}) and event logs.
 */
@NullMarked
package io.keyflow.bench.check;

import org.jspecify.annotations.NullMarked;
