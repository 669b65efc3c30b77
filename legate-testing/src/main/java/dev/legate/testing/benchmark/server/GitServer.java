package dev.legate.testing.benchmark.server;

import dev.legate.testing.benchmark.workload.Dataset;
import dev.legate.testing.benchmark.workload.Remote;
import java.io.Closeable;
import java.util.List;

/** A running server under test. It requires Basic authentication and syncs each push to disk. */
public interface GitServer extends Closeable {
  /** The prefix of the branches that benchmarks push, which Legate's replica owns. */
  String SITE = "bangalore";

  /** Creates the empty repositories {@code PREFIX-0} and following. */
  List<Remote> createProjects(String prefix, int count);

  /** Returns the processes that, with their descendants, make up the server. */
  List<ProcessHandle> listProcesses();

  /** Returns once every repository is packed as well as the server would ever pack it. */
  void finishMaintenance();

  default Dataset createDataset(String prefix, int projectCount, int monorepoFileCount) {
    return Dataset.create(createProjects(prefix, projectCount), SITE, monorepoFileCount);
  }

  /** Throws unless the server has every acknowledged push. */
  default void verify(Dataset dataset) {
    dataset.verifyRefs(remote -> remote);
  }
}
