/**
 * Benchmarks of the stock example jobs: other shapes of state, uneven traffic and churn. The entry
 * point is {@link ScenarioRunner}.
 */
@NullMarked
package io.keyflow.bench.scenario;

import org.jspecify.annotations.NullMarked;
