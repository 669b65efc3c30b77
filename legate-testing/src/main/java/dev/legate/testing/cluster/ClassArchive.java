package dev.legate.testing.cluster;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.legate.testing.client.ProcessResult;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * The parsed classes of this JVM's first node, which all later nodes map. Loading classes is most
 * of a start, and on two cores a node starts beside five busy ones.
 */
final class ClassArchive {
  private static final File FILE =
      Path.of(System.getProperty("java.io.tmpdir"), "legate-" + UUID.randomUUID() + ".jsa")
          .toFile();

  private static boolean attempted;

  private ClassArchive() {}

  /** A JVM ignores the archive while it is missing. */
  static List<String> listJvmOptions() {
    // An archive rules out directories on the class path, and nodes do not need this module's.
    String classPath =
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToStream(System.getProperty("java.class.path"))
            .map(File::new)
            .filter(entry -> !new File(entry, "dev/legate/testing").exists())
            .map(File::getAbsolutePath)
            .collect(joining(File.pathSeparator));
    return List.of("-XX:SharedArchiveFile=" + FILE, "--class-path=" + classPath);
  }

  /** Archives the classes of {@code node}, unless an earlier call has tried that. */
  static synchronized void createFrom(ProcessHandle node) {
    if (attempted) {
      return;
    }
    attempted = true;
    FILE.deleteOnExit();
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    // This fails harmlessly if Maven has not packaged the modules.
    var _ =
        ProcessResult.run(
            new ProcessBuilder(
                jcmd, Long.toString(node.pid()), "VM.cds", "static_dump", FILE.getPath()),
            Duration.ofMinutes(5));
  }
}
