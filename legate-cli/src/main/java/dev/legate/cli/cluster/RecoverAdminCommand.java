package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Int32Value;
import com.google.protobuf.StringValue;
import dev.legate.cli.CommandException;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.federation.admin.SiteRecovery;
import dev.legate.server.auth.proto.AdminRecoveryRequest;
import dev.legate.server.catalog.AdminRecovery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate node recover-admin} command. */
@Command(
    name = "recover-admin",
    description = {
      "Print a new token for an administrator who has lost all credentials.",
      "Run it on a running node of the primary. It authenticates with the node's private key."
    })
final class RecoverAdminCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Parameters(paramLabel = "LOGIN")
  private String login = "";

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Days until the token expires. Default: 90.")
  private int days = 90;

  @Option(
      names = "--restores-since-backup",
      paramLabel = "COUNT",
      description = "At a restored or replaced site, first recovers as `legate site recover` does.")
  private @Nullable Integer restoreCount;

  @Option(
      names = "--retire-lost-site",
      paramLabel = "SITE",
      description =
          "At a restored primary, first retires a replica that is destroyed for good. This cannot be undone.")
  private List<String> lostSites = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (restoreCount == null && !lostSites.isEmpty()) {
      throw new CommandException("--retire-lost-site requires --restores-since-backup");
    }
    NodeSettings node = configOption.load().toNodeSettings();
    AdminRecoveryRequest request =
        AdminRecoveryRequest.newBuilder().setLogin(login).setLifetimeDays(days).build();
    try (RpcClient client = new RpcClient(node.identity().site(), node.tls())) {
      var channel =
          client.getChannel(node.identity(), node.self().host(), node.self().rpcPort(), "catalog");
      if (restoreCount != null) {
        var _ = channel.call(AdminRecovery.CHECK_LOGIN, StringValue.of(login), TIMEOUT);
        Int32Value count = Int32Value.of(restoreCount);
        // Retiring the last replica requires the count.
        var _ = channel.call(SiteRecovery.DECLARE_RESTORE_COUNT, count, TIMEOUT);
        for (String site : lostSites) {
          var _ = channel.call(SiteRecovery.DECLARE_LOST_SITE, StringValue.of(site), TIMEOUT);
        }
        while (channel.call(SiteRecovery.DECLARE_RESTORE_COUNT, count, TIMEOUT).getValue()) {
          Thread.sleep(Duration.ofSeconds(1));
        }
        // The token can still be refused, which must not suggest that nothing has changed.
        requireNonNull(spec).commandLine().getErr().println("The site has recovered.");
      }
      String secret = channel.call(AdminRecovery.CREATE_TOKEN, request, TIMEOUT).getValue();
      requireNonNull(spec).commandLine().getOut().println(secret);
      return 0;
    } catch (RefusedException e) {
      throw new CommandException(e.getRefusal().getMessage(), e);
    } catch (RpcException e) {
      throw new CommandException(
          "Node %s did not answer; it must be running: %s"
              .formatted(node.self().name(), e.getMessage()),
          e);
    }
  }
}
