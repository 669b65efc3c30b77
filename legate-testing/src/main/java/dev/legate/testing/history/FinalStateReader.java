package dev.legate.testing.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Reads every project from every node, and checks a mirror clone of each with {@code git fsck}. */
final class FinalStateReader {
  private final Workspace workspace;
  private final Recorder recorder;
  private final Path cloneDirectory;

  FinalStateReader(Workspace workspace, Recorder recorder, Path cloneDirectory) {
    this.workspace = workspace;
    this.recorder = recorder;
    this.cloneDirectory = cloneDirectory;
  }

  List<ProjectState> readStates() {
    List<TestNode> nodes = workspace.cluster().nodes();
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(nodes.size(), this::readNode))
        .flatMap(List::stream)
        .toList();
  }

  private List<ProjectState> readNode(TestNode node) {
    return workspace.projects().stream().map(project -> readProject(node, project)).toList();
  }

  private ProjectState readProject(TestNode node, TestProject project) {
    RestClient api = node.api(workspace.author());
    Map<String, List<RefChange>> histories = new HashMap<>();
    for (String ref : listPushedRefs(project)) {
      histories.put(ref, ApiReads.readRefHistory(api, project, ref).changes());
    }
    List<ProjectState.Review> reviews =
        api.getAllPages(project.apiPath("/pulls?state=all"))
            .valueStream()
            .map(pull -> readReview(api, project, pull))
            .toList();
    return new ProjectState(
        node.name(), project.fullName(), cloneAndListRefs(node, project), histories, reviews);
  }

  private static ProjectState.Review readReview(
      RestClient api, TestProject project, JsonNode pull) {
    int number = pull.path("number").asInt();
    return new ProjectState.Review(
        number,
        pull.path("title").asText(),
        pull.hasNonNull("merged_at"),
        ApiReads.readComments(api, project, number));
  }

  private Map<String, String> cloneAndListRefs(TestNode node, TestProject project) {
    StockGit git = StockGit.inDirectory(cloneDirectory.resolve(node.name()));
    String url = node.remoteUrl(workspace.author(), project);
    ProcessResult result = git.tryRun("clone", "--mirror", url, ".");
    result = result.isSuccessful() ? git.tryRun("fsck", "--strict") : result;
    result = result.isSuccessful() ? git.tryRun("lfs", "fetch", "--all") : result;
    if (!result.isSuccessful()) {
      recorder.addViolation(
          Violation.of(
              Promise.P7,
              "A mirror clone failed",
              node.name(),
              project.fullName(),
              result.output()));
    }
    Map<String, String> refs = git.listRemoteRefs(url);
    LocalFiles.deleteRecursively(git.directory());
    return refs;
  }

  private Set<String> listPushedRefs(TestProject project) {
    Set<String> refs = new TreeSet<>(Set.of(Workspace.PROTECTED_REF));
    for (Operation<?> operation : recorder.getOperations()) {
      if (operation.action() instanceof Action.Push push
          && operation.project().equals(project.fullName())) {
        push.changes().forEach(change -> refs.add(change.ref()));
      }
    }
    return refs;
  }
}
