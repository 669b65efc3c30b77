package dev.legate.testing.benchmark.server;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Gitea with PostgreSQL. */
final class GiteaServer {
  private GiteaServer() {}

  static GitServer start(PeerProcesses peer, Path programDirectory) throws IOException {
    int databasePort = PeerProcesses.findFreePort();
    TestUser user = peer.user();
    peer.preferPrograms(programDirectory);
    String config =
        peer.writeConfig(
            "gitea.ini",
            Map.of(
                "DIRECTORY", peer.directory(), "PORT", peer.port(), "DATABASE_PORT", databasePort));
    peer.dropPrivileges();
    peer.run("initdb", "--username=gitea", "--auth=trust", "--encoding=UTF8", "database");
    peer.start(
        "postgres",
        "-D",
        "database",
        "-h",
        PeerProcesses.HOST,
        "-p",
        Integer.toString(databasePort),
        "-k",
        "");
    peer.awaitListener(databasePort);
    peer.start("gitea", "web", "--config", config);
    peer.awaitListener(peer.port());
    peer.run(
        "gitea",
        "admin",
        "user",
        "create",
        "--config",
        config,
        "--username",
        user.login(),
        "--random-password",
        "--email",
        "developer@example.com",
        "--must-change-password=false");
    // A password would be hashed anew for each request.
    String token =
        peer.run(
                "gitea",
                "admin",
                "user",
                "generate-access-token",
                "--config",
                config,
                "--username",
                user.login(),
                "--scopes",
                "all",
                "--raw")
            .strip();
    peer.setToken(token);
    // The web pages accept only a password.
    peer.run(
        "gitea",
        "admin",
        "user",
        "change-password",
        "--config",
        config,
        "--username",
        user.login(),
        "--password",
        token,
        "--must-change-password=false");
    RestClient api = new RestClient(peer.getUrl(), token);
    return peer.awaitServer(
        name -> api.post("/api/v1/user/repos", Map.of("name", name, "private", true)));
  }
}
