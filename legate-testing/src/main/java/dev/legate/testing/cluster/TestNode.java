package dev.legate.testing.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One node, reached directly. {@link TestCluster} controls its process. */
public record TestNode(String site, String name, URI url, int sshPort, Path dataDirectory)
    implements Endpoint {
  public boolean isReady() {
    return anonymousApi().withTimeout(Duration.ofSeconds(2)).isAvailable("/readyz");
  }

  /** Returns the files of this node that have the first 32 bytes of {@code content}. */
  public List<Path> listFilesWith(byte[] content) throws IOException {
    byte[] pattern = Arrays.copyOf(content, 32);
    List<Path> matches = new ArrayList<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(dataDirectory)) {
      try {
        if (Files.isRegularFile(file) && Bytes.indexOf(Files.readAllBytes(file), pattern) >= 0) {
          matches.add(file);
        }
      } catch (NoSuchFileException _) {
        // The node is running, and has deleted the file.
      }
    }
    return matches;
  }

  public String sshRemoteUrl(TestProject project) {
    return "ssh://git@%s:%d/%s.git".formatted(url.getHost(), sshPort, project.fullName());
  }
}
