/**
 * The segments that hold cold keys, and their addresses. docs/formats/state.md has the format.
 *
 * <p>Depends only on the codecs. Callers perform all I/O.
 */
@NullMarked
package io.keyflow.state.cold;

import org.jspecify.annotations.NullMarked;
