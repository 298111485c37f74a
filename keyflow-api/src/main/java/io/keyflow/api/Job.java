package io.keyflow.api;

/**
 * A stream processing job. An implementation is public and has a public constructor without
 * parameters.
 */
@FunctionalInterface
public interface Job {
  /**
   * Declares sources, stages, views and sinks. Every node calls it and must obtain the same graph,
   * in any order of its stages. The views of one stage must have a fixed order.
   */
  void define(JobBuilder job);
}
