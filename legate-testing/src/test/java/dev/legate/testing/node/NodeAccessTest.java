package dev.legate.testing.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.federation.proto.Heartbeat;
import dev.legate.federation.proto.HeartbeatReply;
import dev.legate.server.config.NodeConfig;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeAccessTest {
  private final TestCluster cluster = TestCluster.shared();

  @Test
  void bothSitesRefuseTheCertificateOfANodeOutsideTheTopology(@TempDir Path directory)
      throws IOException {
    String site = cluster.replica().name();
    TlsFiles tls =
        CertificateAuthority.load(cluster.local().getDirectory().authorityDirectory())
            .issue(site, "former-node", directory);
    RpcMethod<Heartbeat, HeartbeatReply> method =
        RpcMethod.unary(
                "Federation/Heartbeat",
                Heartbeat.getDefaultInstance(),
                HeartbeatReply.getDefaultInstance())
            .allowOtherSites();

    try (RpcClient client = new RpcClient(site, tls)) {
      for (TestNode node : cluster.nodes()) {
        NodeSettings settings =
            NodeConfig.load(cluster.local().getDirectory().configFile(node.name()))
                .toNodeSettings();
        RpcChannel channel =
            client.getChannel(
                settings.identity(), settings.self().host(), settings.self().rpcPort(), "test");

        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(() ->
                assertThatThrownBy(() ->
                        channel.call(method, Heartbeat.getDefaultInstance(), TestCluster.TIMEOUT))
                    .hasStackTraceContaining("node former-node was removed"));
      }
    }
  }

  @Test
  void servesMetricsOnlyToAdministrators() {
    TestUser user = cluster.createUser("asha");
    TestNode node = cluster.replica().node(0);

    assertThat(cluster.sumMetric(node, "legate_cluster_shards_held")).isPositive();
    assertThat(node.api(user).send("GET", "/metrics", null).status()).isEqualTo(403);
    assertThat(node.anonymousApi().send("GET", "/metrics", null).status()).isEqualTo(401);
  }
}
