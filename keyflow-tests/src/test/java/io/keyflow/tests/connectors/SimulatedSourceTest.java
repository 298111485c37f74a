package io.keyflow.tests.connectors;

import io.keyflow.api.connector.Source;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.util.List;

class SimulatedSourceTest implements SourceContract {
  private final EventQueue events = new EventQueue();
  private final SimulatedSource source = new SimulatedSource(events);

  SimulatedSourceTest() {
    source.addSplit();
  }

  @Override
  public Source getSource() {
    return source.createNodeView(new FaultPeriod(events));
  }

  @Override
  public void appendToFirstSplit(List<String> values) {
    values.forEach(value -> source.appendRecord(0, value));
  }
}
