package io.keyflow.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link GatedServerFactory}. Public because Ratis instantiates it by name. */
public final class GatedRpcType implements RpcType {
  private static final String GATE_PARAMETER = "keyflow.startup-gate";

  static void setGate(Parameters parameters, StartupGate gate) {
    parameters.put(GATE_PARAMETER, gate, StartupGate.class);
  }

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GatedServerFactory(
        new GrpcFactory(parameters), parameters.getNonNull(GATE_PARAMETER, StartupGate.class));
  }
}
