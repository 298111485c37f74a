package io.keyflow.tests.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.testsupport.connector.SimulatedSink;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.io.IOException;

class SimulatedSinkTest implements SinkContract {
  private final EventQueue events = new EventQueue();
  private final SimulatedSink sink = new SimulatedSink(events);

  @Override
  public SinkPublisher createPublisher() throws IOException {
    return sink.createNodeView(new FaultPeriod(events)).createPublisher("cluster", "output");
  }

  @Override
  public String prepareRefusal() {
    sink.getRefusals().activate();
    return "@"; // Its hash code is a multiple of 32.
  }

  @Override
  public void assertCommittedValues(String... expected) {
    assertThat(sink.getValues()).containsExactlyInAnyOrder(expected);
  }
}
