package dev.legate.cluster;

import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcServer;

/** A node's endpoints for calls from and to other nodes. */
public interface SiteRpc {
  RpcServer rpcServer();

  RpcClient rpcClient();

  /** Returns {@link RpcClient#getChannel} for a node of this site. */
  RpcChannel getChannel(String nodeName, String purpose);
}
