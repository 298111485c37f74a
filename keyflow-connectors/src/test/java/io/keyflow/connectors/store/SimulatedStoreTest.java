package io.keyflow.connectors.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.testsupport.connector.SimulatedStore;

class SimulatedStoreTest extends CheckpointStoreContract {
  private final CheckpointStore store = new SimulatedStore().createNodeView();

  @Override
  CheckpointStore getStore() {
    return store;
  }
}
