package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.HistorySummary.LfsPointer;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code legate project export}. */
@Command(
    name = "export",
    description = "Write a project as a bare repository, with its reviews as JSON.")
public final class ExportCommand implements Callable<Integer> {
  private static final ObjectWriter JSON = new JsonMapper().writerWithDefaultPrettyPrinter();

  private static final int CONCURRENT_REQUEST_COUNT = 8;

  @Mixin private final ClientOptions options = new ClientOptions();

  @Parameters(index = "0", paramLabel = "OWNER/NAME")
  private String fullName = "";

  @Parameters(index = "1", paramLabel = "DIR", description = "A directory that does not exist yet.")
  private Path outputDirectory = Path.of("");

  @Option(names = "--skip-lfs", description = "Do not copy LFS objects.")
  private boolean skipLfs;

  @Override
  public Integer call() throws IOException {
    ProjectName project = ProjectName.parse(fullName);
    Path target = outputDirectory.toAbsolutePath().normalize();
    if (Files.exists(target)) {
      throw new CommandException(target + " already exists");
    }
    RestClient api = options.createClient();
    JsonNode description = api.get(project.toApiPath());
    // The rename at the end keeps a failed export from looking complete.
    Path staging =
        Files.createTempDirectory(Files.createDirectories(target.getParent()), ".legate-export-");
    try {
      JSON.writeValue(staging.resolve("project.json").toFile(), description);
      // Reviews come first, so that the repository has every commit that they name.
      int reviewCount = writeReviews(api, project, staging.resolve("reviews.json"));
      int refCount = writeRepository(project, staging.resolve("repository.git"));
      Files.move(staging, target);
      options.printResult(
          JsonNodeFactory.instance
              .objectNode()
              .put("directory", target.toString())
              .put("refs", refCount)
              .put("reviews", reviewCount),
          "Exported %d refs and %d reviews to %s".formatted(refCount, reviewCount, target));
      return 0;
    } finally {
      Disk.deleteRecursively(staging);
    }
  }

  /** Returns the number of reviews. */
  static int writeReviews(RestClient api, ProjectName project, Path file) throws IOException {
    String repository = project.toApiPath();

    ArrayNode reviews =
        fetchDistinct(api, repository + "/pulls?state=all&sort=created&direction=asc", "number");
    boolean hasAliases = !api.get(toExtensionPath(repository) + "/aliases").isEmpty();
    try (SequenceWriter writer = JSON.writeValuesAsArray(file.toFile())) {
      Iterator<ObjectNode> completed =
          reviews
              .valueStream()
              .gather(
                  Gatherers.mapConcurrent(
                      CONCURRENT_REQUEST_COUNT,
                      summary -> fetchReview(api, repository, summary, hasAliases)))
              .iterator();
      while (completed.hasNext()) {
        writer.write(completed.next());
      }
    }
    return reviews.size();
  }

  private static ObjectNode fetchReview(
      RestClient api, String repository, JsonNode summary, boolean hasAliases) {
    String extensions = toExtensionPath(repository);
    int number = summary.path("number").asInt();
    ObjectNode review = summary.deepCopy();
    if (hasAliases) {
      // GitHub's format has the user's names of the branches, and the repository the stored ones.
      JsonNode stored = api.get("%s/reviews/%d".formatted(extensions, number));
      setBranchName(review.withObjectProperty("base"), stored.path("target"));
      setBranchName(review.withObjectProperty("head"), stored.path("source"));
    }
    review.set(
        "revisions", api.getAllPages("%s/reviews/%d/revisions".formatted(extensions, number)));
    review.set(
        "reviews", fetchDistinct(api, "%s/pulls/%d/reviews".formatted(repository, number), "id"));
    review.set(
        "review_comments",
        fetchDistinct(api, "%s/pulls/%d/comments".formatted(repository, number), "id"));
    review.set(
        "comments",
        fetchDistinct(api, "%s/issues/%d/comments".formatted(repository, number), "id"));
    return review;
  }

  /** An entry that arrives from another site shifts later ones, so two pages can overlap. */
  private static ArrayNode fetchDistinct(RestClient api, String path, String keyField) {
    Set<JsonNode> keys = new HashSet<>();
    return api.getAllPages(path).removeIf(entry -> !keys.add(entry.required(keyField)));
  }

  private static void setBranchName(ObjectNode branch, JsonNode name) {
    if (name.isTextual()) {
      branch
          .put("ref", name.asText())
          .put("label", branch.at("/user/login").asText() + ":" + name.asText());
    }
  }

  private static String toExtensionPath(String repository) {
    return repository.replaceFirst("^/api/v3/", "/api/legate/v1/");
  }

  /** Returns the number of refs. */
  private int writeRepository(ProjectName project, Path directory) throws IOException {
    GitProcess git = GitProcess.create(Files.createDirectory(directory), options);
    // With the option, the server applies no alias and omits no branch, or refuses.
    git.runRemote(
        "clone",
        "--config=protocol.version=2",
        "--server-option=complete",
        "--quiet",
        "--mirror",
        "--",
        git.formatRemoteUrl(project),
        ".");
    // The server lists review refs only when it is asked for them by prefix.
    git.runRemote(
        "fetch", "--quiet", "origin", "+refs/pull/*:refs/pull/*", "+refs/changes/*:refs/changes/*");
    List<LfsPointer> pointers = skipLfs ? List.of() : HistorySummary.listLfsPointers(git);
    if (!pointers.isEmpty()) {
      git.run("config", "lfs.url", git.formatRemoteUrl(project) + "/info/lfs");
      git.runRemote("lfs", "fetch", "--all", "origin");
      git.run("config", "--unset", "lfs.url");
      LfsCopier.requireFiles(List.of(directory), pointers, /* cause= */ "");
    }
    git.run("config", "--remove-section", "remote.origin");
    return RemoteRefs.listLocal(git).idsByName().size();
  }
}
