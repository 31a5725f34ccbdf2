package io.bordermine.coordinator.state.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link RaftTransport}. Public only because Ratis instantiates it by its class name. */
public final class NodeRpcType implements RpcType {
  static Parameters createParameters(RaftTransport transport) {
    Parameters parameters = new Parameters();
    parameters.put(RaftTransport.class.getName(), transport, RaftTransport.class);
    return parameters;
  }

  @Override
  public String name() {
    return NodeRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(RaftTransport.class.getName(), RaftTransport.class);
  }
}
