package dev.legate.cli.transfer;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.ImportOptions.Mode;
import dev.legate.cli.transfer.ImportOptions.PrivateChanges;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.cli.transfer.host.TextFiles;
import dev.legate.cli.transfer.host.UserMap;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code legate project import}. */
@Command(
    name = "import",
    description =
        "Import Git repositories with their LFS objects and reviews. Run it again to resume or to catch up.")
public final class ImportCommand implements Callable<Integer> {
  private static final int MAX_JOBS = 64;

  @Mixin private final ClientOptions options = new ClientOptions();
  @Mixin private final HostOptions hostOptions = new HostOptions();

  @Parameters(
      paramLabel = "SOURCE",
      description = "A Git URL, a repository, or a directory of repositories.")
  private List<String> locations = new ArrayList<>();

  @Option(
      names = "--list",
      paramLabel = "FILE",
      description = "A file of lines SOURCE [OWNER/NAME].")
  private @Nullable Path listFile;

  @Option(
      names = "--owner",
      paramLabel = "LOGIN",
      description = "Owner of the projects. Default: the first segment of each path.")
  private @Nullable String owner;

  @Option(names = "--create-owners", description = "Create each missing owner as an organization.")
  private boolean createOwners;

  @Option(
      names = "--keep-host-refs",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description =
          "Keep refs/pull/*, refs/changes/* and similar under refs/imported/. Default: true.")
  private boolean keepHostRefs;

  @Option(names = "--skip-lfs", description = "Do not copy LFS objects.")
  private boolean skipLfs;

  @Option(
      names = "--force",
      description = "Overwrite and delete the project's refs where the source differs.")
  private boolean force;

  @Option(
      names = "--ignore-head",
      description = "Accept a source whose HEAD is no existing branch.")
  private boolean ignoreHead;

  @Option(names = "--skip-reviews", description = "Do not import Gerrit's changes as reviews.")
  private boolean skipReviews;

  @Option(names = "--skip-access", description = "Do not import teams, grants and protection.")
  private boolean skipAccess;

  @Option(
      names = "--private-changes",
      paramLabel = "fail|omit|publish",
      description =
          "What becomes of Gerrit's private changes and edits. Default: fail. Only publish imports refs/meta/config.")
  private PrivateChanges privateChanges = PrivateChanges.FAIL;

  @Option(
      names = "--mirror",
      description = "Keep each project read-only and equal to its source, until --finish.")
  private boolean mirror;

  @Option(names = "--finish", description = "Make a mirror's last pass, and then let users write.")
  private boolean finish;

  @Option(
      names = "--allow-objects",
      paramLabel = "FILE",
      description = "IDs of malformed objects to accept, as in Git's fsck.skipList.")
  private @Nullable Path skipListFile;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      defaultValue = "4",
      description = "Repositories in parallel. Default: ${DEFAULT-VALUE}.")
  private int jobCount;

  @Option(
      names = "--push-size",
      paramLabel = "MIB",
      defaultValue = "1024",
      description = "Approximate size of one push. Default: ${DEFAULT-VALUE}.")
  private int pushMebibytes;

  @Option(
      names = "--work-dir",
      paramLabel = "DIR",
      description =
          "Holds summaries, and the clones of unfinished imports. Default: ${DEFAULT-VALUE}.")
  private Path workDirectory = Path.of(".legate", "import");

  @Override
  public Integer call() throws IOException {
    if (jobCount < 1 || jobCount > MAX_JOBS || pushMebibytes < 1) {
      throw new CommandException(
          "--jobs must be between 1 and %d, and --push-size positive".formatted(MAX_JOBS));
    }
    if (hostOptions.readsPullRequests() && (skipReviews || !keepHostRefs)) {
      throw new CommandException("--reviews-from excludes --skip-reviews and --no-keep-host-refs");
    }
    List<Source> sources = collectSources();
    RestClient api = options.createClient();
    UserMap userMap = hostOptions.readUserMap(api);
    if (skipListFile != null) {
      readSkipList(skipListFile)
          .forEach(id -> api.put("/api/legate/v1/allowed-objects/" + id, null));
    }
    Map<String, String> errorsByOwner = prepareOwners(api, sources);
    // A clone's configuration holds the source's URL, which may contain credentials.
    Files.createDirectories(
        workDirectory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    GitProcess git = GitProcess.create(workDirectory.toAbsolutePath(), options);
    var importer =
        new ProjectImporter(
            api,
            git,
            new AccountDirectory(api),
            hostOptions.openHost(git, userMap, options.getErr()::println),
            new ImportOptions(
                finish ? Mode.FINISH : mirror ? Mode.MIRROR : Mode.COPY,
                keepHostRefs,
                skipLfs,
                skipReviews || !keepHostRefs,
                skipAccess,
                privateChanges,
                force,
                ignoreHead,
                (long) pushMebibytes << 20));
    var report = new ImportReport(sources.size(), options.getErr());
    try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
      for (Source source : sources) {
        String ownerError = errorsByOwner.get(source.project().owner());
        if (ownerError != null) {
          report.addFailure(source, ownerError);
          continue;
        }
        executor.execute(() -> {
          try {
            report.addResult(
                source, importer.importProject(source, step -> report.printStep(source, step)));
          } catch (IOException | RuntimeException e) {
            report.addFailure(
                source,
                e instanceof CommandException ? String.valueOf(e.getMessage()) : e.toString());
          }
        });
      }
    }
    options.printResult(report.toJson(), report.summarize());
    return report.isComplete() ? 0 : 1;
  }

  private List<Source> collectSources() {
    var sources = new ImportSources(owner);
    try {
      for (String location : locations) {
        sources.add(location);
      }
      if (listFile != null) {
        sources.addList(listFile);
      }
    } catch (CharacterCodingException e) {
      throw new CommandException("--list %s is not UTF-8 text".formatted(listFile), e);
    } catch (NoSuchFileException e) {
      throw new CommandException(e.getFile() + " does not exist", e);
    } catch (IOException e) {
      throw new CommandException("Cannot read the sources: " + e, e);
    }
    if (sources.toList().isEmpty()) {
      throw new CommandException("Nothing to import: pass a SOURCE or --list");
    }
    return sources.toList();
  }

  private static List<String> readSkipList(Path file) {
    List<String> ids = new ArrayList<>();
    try {
      TextFiles.readLines(
          file,
          line -> {
            if (!ObjectId.isId(line)) {
              throw new CommandException("expected an object ID of 40 digits, but found " + line);
            }
            ids.add(line);
          });
    } catch (IOException e) {
      throw new CommandException("Cannot read --allow-objects %s: %s".formatted(file, e), e);
    }
    return ids;
  }

  /** Creates the missing owners, and returns an error for each login that the server refuses. */
  private Map<String, String> prepareOwners(RestClient api, List<Source> sources) {
    Map<String, String> errorsByOwner = new HashMap<>();
    String caller = api.get("/api/v3/user").path("login").asText();
    for (String login :
        sources.stream().map(source -> source.project().owner()).distinct().toList()) {
      if (api.send("GET", "/api/v3/users/" + RestClient.encode(login), null).status() != 404) {
        continue;
      }
      if (!createOwners) {
        throw new CommandException(
            "The owner %s does not exist; create it or pass --create-owners".formatted(login));
      }
      RestResponse response =
          api.send("POST", "/api/v3/admin/organizations", Map.of("login", login, "admin", caller));
      if (response.status() == 422) {
        errorsByOwner.put(
            login, response.errorMessage() + "; pass --owner or rename it in a --list file");
      } else {
        response.requireSuccess();
      }
    }
    return errorsByOwner;
  }
}
