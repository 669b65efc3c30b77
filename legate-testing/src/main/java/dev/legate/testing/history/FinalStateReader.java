package dev.legate.testing.history;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultimap;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Reads every project from every node, and checks that each node can serve all of its objects. */
final class FinalStateReader {
  private static final int MAX_CONCURRENCY = 6;
  private static final Pattern REVISION_REF = Pattern.compile("refs/changes/\\d+/(\\d+)/\\d+");

  private final SetMultimap<String, String> pushedRefsByProject = TreeMultimap.create();
  private final Workspace workspace;
  private final Recorder recorder;
  private final Path cloneDirectory;

  FinalStateReader(Workspace workspace, Recorder recorder, Path cloneDirectory) {
    this.workspace = workspace;
    this.recorder = recorder;
    this.cloneDirectory = cloneDirectory;
    for (Operation<?> operation : recorder.getOperations()) {
      pushedRefsByProject.put(operation.project(), Workspace.PROTECTED_REF);
      if (operation.action() instanceof Action.Push push) {
        push.changes()
            .forEach(change -> pushedRefsByProject.put(operation.project(), change.ref()));
      }
    }
  }

  List<ProjectState> readStates() {
    return mapConcurrently(workspace.membership().listAllMembers(), this::readNode).stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<ProjectState> readNode(TestNode node) {
    return mapConcurrently(
        node.api(workspace.author()).getAllPages("/api/v3/user/repos"),
        repository -> readProject(node, repository));
  }

  private ProjectState readProject(TestNode node, JsonNode repository) {
    TestProject project =
        new TestProject(workspace.author().login(), repository.path("name").asText());
    RestClient api = node.api(workspace.author());
    Map<String, List<RefChange>> histories = new HashMap<>();
    Map<String, String> refs = fetchRefs(node, project);
    for (String ref :
        Sets.union(
            pushedRefsByProject.get(ProjectClient.getRequestedName(project.fullName())),
            Sets.filter(refs.keySet(), ProjectState::isRescueRef))) {
      histories.put(ref, ApiReads.readRefHistory(api, project, ref).changes());
    }
    List<ProjectState.Review> reviews =
        workspace.isInitialProject(project)
            ? readReviews(api, project, refs, cloneAndListMergedCommits(node, project))
            : List.of();
    return new ProjectState(
        node.name(), project.fullName(), repository.path("id").asLong(), refs, histories, reviews);
  }

  private static List<ProjectState.Review> readReviews(
      RestClient api, TestProject project, Map<String, String> refs, Set<String> mergedCommits) {
    ListMultimap<Integer, String> revisions = ArrayListMultimap.create();
    refs.forEach((ref, id) -> {
      Matcher matcher = REVISION_REF.matcher(ref);
      if (matcher.matches()) {
        revisions.put(Integer.valueOf(matcher.group(1)), id);
      }
    });
    List<ProjectState.Review> reviews = new ArrayList<>();
    for (JsonNode pull : api.getAllPages(project.apiPath("/pulls?state=all"))) {
      int number = pull.path("number").asInt();
      reviews.add(
          new ProjectState.Review(
              number,
              pull.path("title").asText(),
              pull.hasNonNull("merged_at"),
              List.copyOf(revisions.get(number)),
              revisions.get(number).stream().filter(mergedCommits::contains).toList(),
              ApiReads.readComments(api, project, number)));
    }
    return reviews;
  }

  /** Returns the advertised refs in the order of their names. */
  private Map<String, String> fetchRefs(TestNode node, TestProject project) {
    SmartHttpClient client = node.smartHttp(workspace.author(), project);
    Map<String, String> refs = new TreeMap<>();
    try {
      client.listRefs().forEach((ref, id) -> refs.put(ref, id.name()));
      // Stock Git checks the initial projects, but would take too long for all the others.
      if (!refs.isEmpty() && !workspace.isInitialProject(project)) {
        client.fetch(client.listRefs().values(), List.of()).verify();
      }
    } catch (IOException e) {
      recorder.addViolation(
          Violation.of(Promise.P7, "A final fetch failed", node.name(), project.fullName(), e));
    }
    return refs;
  }

  private Set<String> cloneAndListMergedCommits(TestNode node, TestProject project) {
    StockGit git = StockGit.inDirectory(cloneDirectory.resolve(node.name() + "-" + project.name()));
    String url = node.remoteUrl(workspace.author(), project);
    ProcessResult result = git.tryRun("clone", "--mirror", url, ".");
    result = result.isSuccessful() ? git.tryRun("fsck", "--strict") : result;
    result = result.isSuccessful() ? git.tryRun("lfs", "fetch", "--all") : result;
    result = result.isSuccessful() ? git.tryRun("rev-list", Workspace.PROTECTED_REF) : result;
    if (!result.isSuccessful()) {
      recorder.addViolation(
          Violation.of(
              Promise.P7,
              "A mirror clone failed",
              node.name(),
              project.fullName(),
              result.output()));
    }
    LocalFiles.deleteRecursively(git.directory());
    return result.stdout().lines().collect(toSet());
  }

  private static <T, R> List<R> mapConcurrently(Iterable<T> elements, Function<T, R> function) {
    return Streams.stream(elements)
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENCY, function))
        .toList();
  }
}
