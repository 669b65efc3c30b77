package dev.legate.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * A source with one commit on main, in a directory with a space, and the project that it becomes.
 */
final class ImportFixture {
  final TestCluster cluster = TestCluster.shared();
  final TestSite site = cluster.primary();
  final TestUser user = cluster.createUser("importer");
  final TestProject project = new TestProject(user.login(), "app");
  final RestClient api = site.api(user);
  final String url = site.remoteUrl(user, project);
  final Map<String, String> environment = new HashMap<>();
  final StockGit source;
  private final Path directory;

  ImportFixture(Path directory) {
    this.directory = directory;
    source = StockGit.inDirectory(directory.resolve("old host/team/app"));
    source.run("init", "--initial-branch=main");
    source.commitFile("README", "text", "Start");
  }

  ProcessResult runImport(String... options) {
    return runImport(user, source.directory(), options);
  }

  ProcessResult runImport(TestUser importer, Path location, String... options) {
    String[] arguments = {
      "project",
      "import",
      "--owner=" + user.login(),
      "--work-dir=" + directory.resolve("work dir"),
      location.toString()
    };
    return runCli(importer, ObjectArrays.concat(arguments, options, String.class));
  }

  ProcessResult runCli(TestUser caller, String... arguments) {
    ProcessBuilder builder = site.prepareCli(caller, arguments);
    builder.environment().putAll(environment);
    return ProcessResult.run(builder, TestCluster.TIMEOUT);
  }

  /** Requires that an import succeeds, and that Git then lists the source and the project alike. */
  void assertImportsExactly(String... options) {
    runImport(options).requireSuccess();
    assertThat(source.run("ls-remote", "--symref", url).stdout().lines())
        .containsExactlyInAnyOrderElementsOf(
            source.run("ls-remote", "--symref", ".").stdout().lines().toList());
  }

  static void assertFailed(ProcessResult result, String... expectedTexts) {
    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
    assertThat(result.stderr()).contains(expectedTexts);
  }
}
