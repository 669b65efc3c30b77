package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cluster.NodeSettings;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.cluster.rpc.RpcClient;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.core.RefusedException;
import dev.legate.server.auth.proto.AdminRecoveryRequest;
import dev.legate.server.catalog.AdminRecovery;
import java.io.IOException;
import java.io.PrintWriter;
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
      names = "--promote",
      description = "First make this site the primary, as `legate site promote` does.")
  private boolean promotes;

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "SITE",
      description = "With --promote: the sites to continue without.")
  private List<String> lostSites = new ArrayList<>();

  @Option(
      names = "--keep-credentials",
      description = "With --promote: leave tokens and SSH keys valid even if no site is current.")
  private boolean keepsCredentials;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!promotes && (keepsCredentials || !lostSites.isEmpty())) {
      throw new CommandException(
          (keepsCredentials ? "--keep-credentials" : "--lost") + " requires --promote");
    }
    NodeSettings node = configOption.load().toNodeSettings();
    AdminRecoveryRequest request =
        AdminRecoveryRequest.newBuilder()
            .setLogin(login)
            .setLifetimeDays(days)
            .addAllLostSites(lostSites)
            .setKeepCredentials(keepsCredentials)
            .build();
    try (RpcClient client = new RpcClient(node.identity().site(), node.tls())) {
      var channel =
          client.getChannel(node.identity(), node.self().host(), node.self().rpcPort(), "catalog");

      if (promotes) {
        promoteSite(channel, request);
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

  private void promoteSite(RpcChannel channel, AdminRecoveryRequest request)
      throws InterruptedException {
    PrintWriter errors = requireNonNull(spec).commandLine().getErr();
    String printed = "";
    while (true) {
      String progress = channel.call(AdminRecovery.PROMOTE_SITE, request, TIMEOUT).getValue();
      if (progress.isEmpty()) {
        break;
      }
      if (!progress.equals(printed)) {
        errors.println("Promoting: " + progress);
        printed = progress;
      }
      Thread.sleep(Duration.ofMillis(500));
    }
    // The token can still be refused, which must not suggest that nothing has changed.
    errors.println("The site is the primary.");
  }
}
