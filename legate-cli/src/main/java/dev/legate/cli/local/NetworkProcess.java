package dev.legate.cli.local;

import static dev.legate.cli.local.ClusterLayout.toAddress;

import dev.legate.cli.local.network.EmulatedNetwork;
import dev.legate.cli.local.network.LinkProxy;
import dev.legate.cli.local.network.LoadBalancer;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process that runs the load balancers and the emulated network of a local cluster.
 *
 * <p>The control port takes no input and so needs no authentication: a connection makes the process
 * reread the conditions from the cluster directory, and one byte confirms that they apply.
 */
public final class NetworkProcess {
  private static final Logger logger = LoggerFactory.getLogger(NetworkProcess.class);
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(30);
  private static final int CONFIRMATION = '\n';

  private NetworkProcess() {}

  /** Takes the cluster directory and, optionally, the ID of a process not to outlive. */
  public static void main(String[] arguments) throws IOException {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    if (arguments.length > 1) {
      long ownerPid = Long.parseLong(arguments[1]);
      Thread.startVirtualThread(() -> exitWithOwner(cluster, ownerPid));
    }
    ClusterLayout layout = cluster.getLayout();
    EmulatedNetwork network = new EmulatedNetwork(cluster.getNetworkConditions());
    for (LinkProxy.Endpoint endpoint : layout.listProxyEndpoints()) {
      LinkProxy.start(network, endpoint);
    }
    for (String site : layout.listSites()) {
      LoadBalancer.start(
          toAddress(layout.loadBalancerPort(site)),
          layout.listNodes(site).stream().map(node -> toAddress(node.httpPort())).toList());
    }
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(toAddress(layout.controlPort()));
      while (true) {
        try (Socket client = listener.accept()) {
          network.setConditions(cluster.getNetworkConditions());
          client.getOutputStream().write(CONFIRMATION);
        } catch (IOException e) {
          logger.warn("Control connection failed", e);
        }
      }
    }
  }

  /** Returns whether the process at {@code controlPort} applied the stored conditions. */
  static boolean requestReload(int controlPort) {
    try (Socket socket = new Socket()) {
      socket.connect(toAddress(controlPort));
      socket.setSoTimeout((int) RELOAD_TIMEOUT.toMillis());
      return socket.getInputStream().read() == CONFIRMATION;
    } catch (IOException e) {
      return false;
    }
  }

  private static void exitWithOwner(LocalCluster cluster, long ownerPid) {
    ProcessHandle.of(ownerPid).ifPresent(owner -> owner.onExit().join());
    ManagedProcess.forEachConcurrently(cluster.listNodeProcesses(), ManagedProcess::kill);
    System.exit(0);
  }
}
