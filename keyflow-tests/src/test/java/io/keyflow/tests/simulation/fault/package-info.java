/** Random faults and planned moves. */
@NullMarked
package io.keyflow.tests.simulation.fault;

import org.jspecify.annotations.NullMarked;
