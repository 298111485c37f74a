package io.keyflow.coordinator.config;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;

/** Loads deployed jobs into a coordinator. Thread-safe. */
public interface JobLoader {
  /** Belongs to a coordinator that runs only its configured job. */
  JobLoader NONE =
      new JobLoader() {
        @Override
        public LoadedGraph loadGraph(JobDescriptor job) throws IOException {
          throw new IOException("This coordinator loads no deployed jobs");
        }

        @Override
        public Source createSource(String uri) {
          throw new ConfigException("No connector supports the source URI " + uri);
        }
      };

  /** {@code unloadAction} frees the job's classes and files. */
  record LoadedGraph(JobGraph graph, ClassLoader classLoader, Runnable unloadAction) {
    /** Creates the result for a job whose classes are on the class path. */
    public LoadedGraph(JobGraph graph, Runnable unloadAction) {
      this(graph, ClassLoader.getSystemClassLoader(), unloadAction);
    }
  }

  /**
   * Fetches the job's jar from the store, and builds its graph. Blocks.
   *
   * @param job needs only its fingerprint, and the jar, the class and the parameters of its code
   * @throws ConfigException if the jar has no such job
   */
  LoadedGraph loadGraph(JobDescriptor job) throws IOException;

  /**
   * Tests that {@link #loadGraph} would not end this process. Blocks.
   *
   * @throws ConfigException if the job's definition exhausts the heap, exits or does not return
   */
  default void testDefinition(JobCode code) throws IOException {}

  /** Creates a connector, without performing I/O. */
  Source createSource(String uri);
}
