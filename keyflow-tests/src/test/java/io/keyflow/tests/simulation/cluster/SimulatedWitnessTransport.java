package io.keyflow.tests.simulation.cluster;

import io.keyflow.query.witness.WitnessTransport;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Scheduler;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;

/** Carries a worker's clock requests as datagrams, which may be lost or reordered. */
record SimulatedWitnessTransport(
    SimulatedCluster cluster, SimulatedProcess process, Scheduler thread)
    implements WitnessTransport {
  @Override
  public Link openLink(Endpoint node, ReplyListener listener) {
    return sequence ->
        cluster
            .getNetwork()
            .sendUnreliablePacket(
                process.getHost(),
                node.host(),
                () -> {
                  SimulatedQueryServer witness = cluster.getQueryServer(node.host());
                  witness.receiveClockRequest(() -> sendReply(witness, sequence, listener));
                });
  }

  private void sendReply(SimulatedQueryServer witness, long sequence, ReplyListener listener) {
    SimulatedNetwork network = cluster.getNetwork();
    long readingNanos = witness.getProcess().getClock().readAsWitnessOf(process.getClock());
    network.sendUnreliablePacket(
        witness.getProcess().getHost(),
        process.getHost(),
        () -> thread.execute(() -> listener.onReply(sequence, witness.getBootId(), readingNanos)));
  }
}
