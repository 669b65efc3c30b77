package dev.legate.testing.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.legate.testing.cluster.TestNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A running {@code ssh … gerrit stream-events}, whose output goes to a file. */
public final class GerritEventStream implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Path output;
  private final Process process;

  public GerritEventStream(OpenSsh ssh, TestNode node) throws IOException {
    output = Files.createTempFile(ssh.directory(), "events", ".json");
    process =
        ssh.createProcess("ssh", node, "git@127.0.0.1", "gerrit stream-events")
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  /** Returns the complete events so far that have {@code type}. */
  public List<JsonNode> listEvents(String type) throws IOException {
    String text = new String(Files.readAllBytes(output), StandardCharsets.UTF_8);
    return MAPPER
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(text.substring(0, text.lastIndexOf('\n') + 1))
        .readAll()
        .stream()
        .filter(event -> event.path("type").asText().equals(type))
        .toList();
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
