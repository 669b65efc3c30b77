package dev.legate.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.server.review.TreeEditor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.eclipse.jgit.internal.storage.file.FileRepository;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * A repository that both JGit and the installed Git work on. Paths, contents and Git's input and
 * output hold each byte as one character.
 */
public final class ScratchRepository implements AutoCloseable {
  /** A tree entry that is not a directory. */
  public record TestFile(String content, int mode) {
    public TestFile(String content) {
      this(content, FileMode.REGULAR_FILE.getBits());
    }
  }

  private final Path directory;
  private final FileRepository repository;
  private final ObjectInserter inserter;
  private final ObjectReader reader;
  private Instant commitTime = Instant.parse("2020-01-01T00:00:00Z");

  public ScratchRepository(Path directory) throws IOException {
    this.directory = directory;
    repository = new FileRepository(directory.resolve(".git").toFile());
    repository.create();
    inserter = repository.getObjectDatabase().newPackInserter();
    reader = inserter.newReader();
  }

  /** Has the inserted objects only after {@link #runScript}. */
  public FileRepository repository() {
    return repository;
  }

  public ObjectInserter inserter() {
    return inserter;
  }

  public ObjectReader reader() {
    return reader;
  }

  /** Commit times rise slowly, so that some are equal. */
  public ObjectId insertCommit(Map<String, TestFile> files, ObjectId... parents)
      throws IOException {
    commitTime = commitTime.plusMillis(400);
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(insertTree(files));
    commit.setParentIds(parents);
    commit.setAuthor(new PersonIdent("Asha", "asha@example.com", commitTime, ZoneOffset.UTC));
    commit.setCommitter(commit.getAuthor());
    commit.setMessage("Change files\n");
    return inserter.insert(commit);
  }

  public ObjectId insertTree(Map<String, TestFile> files) throws IOException {
    TreeEditor tree = new TreeEditor(reader, inserter, inserter.insert(new TreeFormatter()));
    for (Map.Entry<String, TestFile> file : files.entrySet()) {
      byte[] content = file.getValue().content().getBytes(ISO_8859_1);
      tree.putFile(
          file.getKey(),
          new TreeEditor.Entry(
              file.getValue().mode(), inserter.insert(Constants.OBJ_BLOB, content)));
    }
    return tree.writeTree(path -> assertThat(path).as("both a file and a directory").isNull());
  }

  public void writeWorkingFile(String path, String content) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    Files.writeString(directory.resolve(path), content, ISO_8859_1);
  }

  /** Runs a shell script that must succeed, and returns its standard output. */
  @CanIgnoreReturnValue
  public String runScript(String script, String input) throws IOException {
    inserter.flush();
    Path errors = directory.resolve(".git/errors");
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", script)
            .directory(directory.toFile())
            .redirectInput(
                Files.writeString(directory.resolve(".git/input"), input, ISO_8859_1).toFile())
            .redirectError(errors.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
    builder
        .environment()
        .putAll(
            Map.of(
                "GIT_CONFIG_GLOBAL",
                "/dev/null",
                "GIT_CONFIG_NOSYSTEM",
                "1",
                "LC_ALL",
                "C",
                "GIT_COMMITTER_NAME",
                "Ben",
                "GIT_COMMITTER_EMAIL",
                "ben@example.com"));
    Process shell = builder.start();
    String output = new String(shell.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(shell.onExit().join().exitValue()).as(Files.readString(errors, ISO_8859_1)).isZero();
    return output;
  }

  @Override
  public void close() {
    reader.close();
    inserter.close();
    repository.close();
  }
}
