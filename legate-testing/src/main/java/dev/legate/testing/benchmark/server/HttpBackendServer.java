package dev.legate.testing.benchmark.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** {@code git http-backend} behind nginx and fcgiwrap. */
final class HttpBackendServer {
  /** Replaces receive.autogc, which starts one more process for each push and detaches it. */
  private static final String MAINTENANCE_LOOP =
      "while sleep 30; do for repository in repositories/*/*; do git -C $repository gc --auto --no-detach; done; done";

  private HttpBackendServer() {}

  static GitServer start(PeerProcesses peer, Path programDirectory) throws IOException {
    int fastCgiPort = PeerProcesses.findFreePort();
    peer.preferPrograms(programDirectory);
    Files.writeString(
        peer.directory().resolve("passwords"),
        peer.user().login() + ":{PLAIN}" + peer.user().token() + "\n");
    String config =
        peer.writeConfig(
            "nginx.conf",
            Map.of(
                "DIRECTORY",
                peer.directory(),
                "USER",
                System.getProperty("user.name"),
                "PORT",
                peer.port(),
                "FASTCGI_PORT",
                fastCgiPort,
                "BACKEND",
                programDirectory.resolveSibling("libexec/git-core/git-http-backend")));
    peer.start("fcgiwrap", "-c", "32", "-s", "tcp:" + PeerProcesses.HOST + ":" + fastCgiPort);
    peer.start("nginx", "-e", "stderr", "-p", peer.directory().toString(), "-c", config);
    peer.start("sh", "-c", MAINTENANCE_LOOP);
    peer.awaitListener(fastCgiPort);
    return peer.awaitServer(peer.prepareBareRepositories());
  }
}
