package dev.legate.testing.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.LocalEntries;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.federation.proto.LeaseDefault;
import dev.legate.federation.proto.SiteAddresses;
import dev.legate.server.webhook.proto.Webhook;
import dev.legate.testing.catalog.WebhookReceiver;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Format 3 stored a site's settings as local entries, which no peer receives. */
class LegacySettingsTest {
  private static final String HOOK_URL = "https://ci.example.com/hook";
  private static final String SCOPE = "refs/heads/team";

  @Test
  void restoreOfEarlierBackupKeepsSettingsOfFormat3(@TempDir Path backup) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      RestClient api = site.api(admin);
      TestUser user = cluster.createUser("asha");
      long userId = api.get("/api/v3/users/" + user.login()).path("id").asLong();
      long organizationId =
          api.post("/api/v3/admin/organizations", Map.of("login", "acme", "admin", admin.login()))
              .path("id")
              .asLong();
      cluster.awaitConvergence();
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.killSite(site);
      Webhook.Builder hook =
          Webhook.newBuilder().setId(1).setTargetId(organizationId).setUrl(HOOK_URL);
      LeaseDefault.Builder leaseDefault =
          LeaseDefault.newBuilder()
              .setOrganizationId(organizationId)
              .setScope(SCOPE)
              .setSite("bangalore");
      writeLocalEntries(
          cluster,
          site.node(0),
          Map.of(
              "webhook/" + organizationId + "/00000001",
              hook.build().toByteString(),
              "federation/addresses/bangalore",
              SiteAddresses.newBuilder()
                  .putAddressesByNode("bangalore-1", "unused.invalid:7400")
                  .build()
                  .toByteString(),
              "suspension/" + userId,
              ByteString.copyFromUtf8(user.login()),
              "federation/lease-default/" + organizationId + "/" + SCOPE,
              leaseDefault.build().toByteString()));
      cluster.startSite(site);
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThat(api.get("/api/legate/v1/audit-log").findValuesAsText("action"))
                  .contains(
                      "webhook.set", "suspension.set", "lease_default.set", "site_addresses.set"));
      cluster.awaitConvergence();

      cluster.restoreSite(site, backup);
      cluster.recoverSite(site);

      assertThat(api.get("/api/v3/orgs/acme/hooks").findValuesAsText("url")).contains(HOOK_URL);
      assertThat(api.get("/api/legate/v1/orgs/acme/lease-defaults").findValuesAsText("scope"))
          .containsExactly(SCOPE);
      assertThat(site.api(user).send("GET", "/api/v3/user", null).status()).isIn(401, 403);
    }
  }

  @Test
  void restoreOmitsHookThatFormat3Deleted(@TempDir Path backup) throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      RestClient api = site.api(cluster.admin());
      long organizationId =
          api.post("/api/v3/admin/organizations", Map.of("login", "acme")).path("id").asLong();
      cluster.awaitConvergence();
      site.runCli(cluster.admin(), "backup", "create", backup.toString()).requireSuccess();
      // Format 3 created two hooks before the backup, and deleted the first one afterwards.
      Webhook.Builder hook = Webhook.newBuilder().setTargetId(organizationId).setUrl(HOOK_URL);
      String keyPrefix = "webhook/" + organizationId;
      Map<String, ByteString> entries = new HashMap<>();
      entries.put("webhook-counter", LocalEntries.encodeCounter(2));
      entries.put(keyPrefix + "/00000002", hook.setId(2).build().toByteString());
      cluster.killSite(site);
      writeLocalEntries(cluster, site.node(0), entries);
      cluster.startSite(site);
      awaitAuditAction(api, "legacy_webhooks.set");
      cluster.awaitConvergence();

      cluster.restoreSite(site, backup);
      entries.put(keyPrefix + "/00000001", hook.setId(1).build().toByteString());
      writeLocalEntries(cluster, site.node(0), entries);
      cluster.recoverSite(site);

      assertThat(api.get("/api/v3/orgs/acme/hooks").findValuesAsText("id"))
          .as("hook IDs")
          .containsExactly("2");
    }
  }

  @Test
  void restoreRefusesSuspensionThatFormat3MayHaveEndedUntilItIsConfirmed(@TempDir Path backup)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().sites("frankfurt").nodesPerSite(1).start()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TestUser user = cluster.createUser("asha");
      long userId = site.api(user).get("/api/v3/user").path("id").asLong();
      String config = "--config=" + cluster.local().getDirectory().configFile("frankfurt-1");
      cluster.killSite(site);
      writeLocalEntries(
          cluster,
          site.node(0),
          Map.of("suspension/" + userId, ByteString.copyFromUtf8(user.login())));
      // A running site would first replicate the entry, unlike one of format 3.
      site.runCli(admin, "backup", "salvage", config, "--survivors=frankfurt-1", backup.toString())
          .requireSuccess();

      assertThatThrownBy(() -> cluster.restoreSite(site, backup))
          .hasMessageContainingAll(user.login(), "--confirm-suspensions");
      site.runCli(admin, "backup", "restore", config, "--confirm-suspensions", backup.toString())
          .requireSuccess();
      cluster.promoteSite(site);

      assertThat(site.api(user).send("GET", "/api/v3/user", null).status()).isEqualTo(401);
    }
  }

  @Test
  void restoredHookWithoutStartPointsGetsPushFromBacklog(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = TestCluster.builder().nodesPerSite(1).start();
        WebhookReceiver receiver = new WebhookReceiver()) {
      TestSite site = cluster.primary();
      TestUser admin = cluster.admin();
      TestProject project = cluster.createProject(admin);
      long projectId = site.api(admin).get(project.apiPath("")).path("id").asLong();
      String ref = "refs/heads/bangalore/topic";
      StockGit git =
          StockGit.init(directory.resolve("work"), cluster.replica().remoteUrl(admin, project));
      cluster.awaitConvergence();
      Path backup = directory.resolve("backup");
      site.runCli(admin, "backup", "create", backup.toString()).requireSuccess();
      cluster.killSite(site);
      String backlogId = git.commitFile("file", "first", "Add a file");
      git.run("push", "origin", "HEAD:" + ref);
      // Formats 3 and 4 stored only the time of an activation.
      Webhook hook =
          Webhook.newBuilder()
              .setId(1)
              .setTargetId(projectId)
              .setUrl(receiver.getUrl())
              .addEvents("push")
              .setActive(true)
              .setActivatedAtMillis(System.currentTimeMillis())
              .build();
      writeLocalEntries(
          cluster, site.node(0), Map.of("webhook/" + projectId + "/00000001", hook.toByteString()));
      cluster.startSite(site);
      var _ = receiver.awaitBodyContaining(backlogId);
      awaitAuditAction(site.api(admin), "webhook.set");
      cluster.awaitConvergence();

      cluster.restoreSite(site, backup);
      receiver.clearDeliveries();
      cluster.recoverSite(site);
      String laterId = git.commitFile("file", "second", "Change the file");
      git.run("push", "origin", "HEAD:" + ref);
      var _ = receiver.awaitBodyContaining(laterId);

      // The receiver need not have accepted the delivery before the restore.
      assertThat(receiver.listPushedIds(ref))
          .as("pushes that the restored hook received")
          .contains(backlogId, laterId);
    }
  }

  private static void awaitAuditAction(RestClient api, String action) {
    await(action)
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> api.get("/api/legate/v1/audit-log").findValuesAsText("action").contains(action));
  }

  private static void writeLocalEntries(
      TestCluster cluster, TestNode node, Map<String, ByteString> entries) throws IOException {
    LocalWrite.Builder write = LocalWrite.newBuilder();
    entries.forEach((key, value) -> write.addMutations(LocalEntries.putValue(key, value)));
    StoppedNodeStore.editShard(
        cluster,
        node,
        SiteCluster.METADATA_SHARD_ID,
        shard -> {
          WriteBuffer buffer = new WriteBuffer(shard.reader());
          RefusedException.requireAccepted(
              new ShardStateMachine(node.site(), SiteCluster.METADATA_SHARD_ID)
                  .apply(buffer, Command.newBuilder().setLocalWrite(write).build())
                  .result());
          shard.commit(buffer, List.of(), shard.getAppliedPosition());
        });
  }
}
