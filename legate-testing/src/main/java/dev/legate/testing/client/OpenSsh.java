package dev.legate.testing.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The installed OpenSSH client with one key, isolated from the user's configuration. */
public record OpenSsh(Path directory) {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Generates a key of {@code keyType}, as {@code ssh-keygen -t} names it. */
  public static OpenSsh create(Path directory, String keyType) throws IOException {
    var client = new OpenSsh(Files.createDirectories(directory));
    ProcessResult.run(
            new ProcessBuilder(
                "ssh-keygen",
                "-q",
                "-t",
                keyType,
                "-N",
                "",
                "-f",
                directory.resolve("key").toString()),
            TIMEOUT)
        .requireSuccess();
    // One alias for all ports makes OpenSSH refuse a node whose host key differs from the first.
    Files.writeString(
        directory.resolve("config"),
        """
        BatchMode yes
        IdentitiesOnly yes
        IdentityAgent none
        IdentityFile "%1$s/key"
        UserKnownHostsFile "%1$s/known_hosts"
        StrictHostKeyChecking accept-new
        HostKeyAlias site
        LogLevel ERROR
        ServerAliveInterval 15
        ConnectTimeout 60
        """
            .formatted(directory));
    return client;
  }

  /** Adds the key to the user's account, and returns its ID. */
  @CanIgnoreReturnValue
  public long register(Endpoint endpoint, TestUser user) throws IOException {
    return endpoint
        .api(user)
        .post("/api/v3/user/keys", Map.of("title", "test", "key", readPublicKey()))
        .path("id")
        .asLong();
  }

  public String readPublicKey() throws IOException {
    return Files.readString(directory.resolve("key.pub"));
  }

  public StockGit configure(StockGit git) {
    return git.withEnvironment(
        "GIT_SSH_COMMAND", "ssh -F '%s'".formatted(directory.resolve("config")));
  }

  /** Runs {@code ssh} or {@code scp} against the port of {@code node}. */
  public ProcessResult run(String program, TestNode node, String... arguments) {
    return ProcessResult.run(createProcess(program, node, arguments), TIMEOUT);
  }

  ProcessBuilder createProcess(String program, TestNode node, String... arguments) {
    var builder =
        new ProcessBuilder(
            program, "-F", directory.resolve("config").toString(), "-oPort=" + node.sshPort());
    builder.command().addAll(List.of(arguments));
    return builder;
  }
}
