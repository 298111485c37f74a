/** JUnit extensions for the tests of all modules. */
@NullMarked
package io.keyflow.testsupport;

import org.jspecify.annotations.NullMarked;
