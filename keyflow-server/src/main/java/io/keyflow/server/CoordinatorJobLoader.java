package io.keyflow.server;

import io.keyflow.api.connector.Source;
import io.keyflow.connectors.Connectors;
import io.keyflow.coordinator.config.JobLoader;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.server.config.KeyflowConfig;
import java.io.IOException;

/** Gives a coordinator the deployed jobs of a {@link JobRepository}, and their sources. */
record CoordinatorJobLoader(KeyflowConfig config, JobRepository repository) implements JobLoader {
  @Override
  public LoadedGraph loadGraph(JobDescriptor job) throws IOException {
    LoadedJob loaded = repository.loadJob(job);
    return new LoadedGraph(loaded.graph(), loaded.classLoader(), loaded::close);
  }

  @Override
  public void testDefinition(JobCode code) throws IOException {
    repository.testDefinition(code);
  }

  @Override
  public Source createSource(String uri) {
    return Connectors.createSource(uri, config.kafka(), config.source().followRotation());
  }
}
