package dev.legate.testing.history;

import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;

/** The random choices of one simulated user, who works at {@code site}. Not thread-safe. */
record ClientContext(
    Workspace workspace, Recorder recorder, TestSite site, RandomGenerator random) {
  private static final int LOAD_BALANCER_PERCENT = 50;

  /** Connects to the load balancer or directly to any node, whether or not it is ready. */
  ClientSession openSession(TestProject project) {
    Endpoint endpoint = drawPercent(LOAD_BALANCER_PERCENT) ? site : drawElement(site.nodes());
    return new ClientSession(recorder, site.name(), endpoint, project);
  }

  TestProject drawProject() {
    return drawElement(workspace.projects());
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns 40 hexadecimal digits. */
  String drawUniqueName() {
    return HexFormat.of().formatHex(drawBytes(20));
  }
}
