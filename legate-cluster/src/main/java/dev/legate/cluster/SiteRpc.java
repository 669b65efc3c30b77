package dev.legate.cluster;

import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcServer;

/** A node's endpoints for calls from and to other nodes. */
public interface SiteRpc {
  RpcServer rpcServer();

  RpcClient rpcClient();

  /** Returns whether a node of this site answers, and is not much slower than the others. */
  boolean isHealthy(String nodeName);

  /** Returns {@link RpcClient#getChannel} for a node of this site. */
  RpcChannel getChannel(String nodeName, String purpose);
}
