package io.keyflow.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link GatedServerFactory}. Public because Ratis instantiates it by name. */
public final class GatedRpcType implements RpcType {
  private static final String FILTER_PARAMETER = "keyflow.request-filter";

  static void setFilter(Parameters parameters, RequestFilter filter) {
    parameters.put(FILTER_PARAMETER, filter, RequestFilter.class);
  }

  @Override
  public String name() {
    return GatedRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GatedServerFactory(
        new GrpcFactory(parameters), parameters.getNonNull(FILTER_PARAMETER, RequestFilter.class));
  }
}
