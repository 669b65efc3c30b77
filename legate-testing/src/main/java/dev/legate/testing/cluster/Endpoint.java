package dev.legate.testing.cluster;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.SmartHttpClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Where a client connects: a site's load balancer or one node. */
public sealed interface Endpoint permits TestSite, TestNode {
  String name();

  URI url();

  default RestClient api(TestUser user) {
    return new RestClient(url(), user.token());
  }

  default RestClient anonymousApi() {
    return new RestClient(url(), null);
  }

  /** Returns an HTTP remote for stock Git, with the user's credentials in it. */
  default String remoteUrl(TestUser user, TestProject project) {
    return "%s://%s:%s@%s/%s.git"
        .formatted(
            url().getScheme(),
            user.login(),
            user.token(),
            url().getAuthority(),
            project.fullName());
  }

  default SmartHttpClient smartHttp(TestUser user, TestProject project) {
    return new SmartHttpClient(
        url().resolve("/" + project.fullName() + ".git"), user.login(), user.token());
  }

  /** Runs the {@code legate} command in a new process, with LEGATE_URL and LEGATE_TOKEN set. */
  default ProcessResult runCli(TestUser user, String... arguments) {
    return ProcessResult.run(prepareCli(user, arguments), Duration.ofMinutes(10));
  }

  /** Returns the process that {@link #runCli} runs, for a caller that sets its directory. */
  default ProcessBuilder prepareCli(TestUser user, String... arguments) {
    ProcessBuilder builder = CliProcess.prepareProcess(List.of(arguments));
    builder.environment().put("LEGATE_URL", url().toString());
    builder.environment().put("LEGATE_TOKEN", user.token());
    return builder;
  }
}
