package dev.legate.cli.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.core.ref.RefNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineIn;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * Pushes refs in batches. It sends the requests itself, because each {@code git push} would
 * download and match every ref of the project, which makes an import quadratic.
 */
final class RefPusher {
  /** Keeps each push well within the server's limits, and bounds the work that a failure loses. */
  private static final int MAX_REFS_PER_PUSH = 500;

  /** Includes the upload of the pack. */
  private static final Duration PUSH_TIMEOUT = Duration.ofHours(12);

  private record PeeledObject(String id, boolean isCommit) {}

  private final GitProcess git;
  private final RestClient api;
  private final String url;
  private final Map<String, String> targetIdsByName;
  private final boolean force;
  private final List<String> rejections = new ArrayList<>();

  /**
   * {@code git} runs in the repository with the objects, and {@code target} has the project's
   * current refs. Without {@code force}, it rejects each update that could lose a commit.
   */
  RefPusher(GitProcess git, RestClient api, String targetUrl, RemoteRefs target, boolean force) {
    this.force = force;
    this.git = git;
    this.api = api.withTimeout(PUSH_TIMEOUT);
    this.url = targetUrl + "/git-receive-pack";
    this.targetIdsByName = new HashMap<>(target.idsByName());
  }

  void deleteRefs(List<String> names) throws IOException {
    if (!force) {
      names.forEach(name -> rejections.add(name + " is not in the source; --force deletes it"));
      return;
    }
    forceDeleteRefs(names);
  }

  void forceDeleteRefs(List<String> names) throws IOException {
    for (List<String> batch : Lists.partition(names, MAX_REFS_PER_PUSH)) {
      sendCommands(Maps.toMap(batch, _ -> ObjectId.zeroId().name()), BodyPublishers.noBody());
    }
  }

  /** Throws if an update so far was rejected. */
  void requireNoRejections() {
    requireNoRejectionsAfter(0);
  }

  private void requireNoRejectionsAfter(int count) {
    if (rejections.size() > count) {
      throw new CommandException(
          "%d refs were rejected, such as %s".formatted(rejections.size(), rejections.get(count)));
    }
  }

  void pushRefs(Map<String, String> idsByName) throws IOException {
    Map<String, PeeledObject> objectsById =
        peelObjects(
            ImmutableSet.<String>builder()
                .addAll(idsByName.values())
                .addAll(targetIdsByName.values())
                .build());
    List<String> names = new ArrayList<>();
    idsByName.forEach((name, newId) -> {
      String oldId = targetIdsByName.get(name);
      if (newId.equals(oldId)) {
        return;
      }
      if (oldId == null
          || force
          // Hosts rewrite their own refs routinely, and nobody works on the imported copies.
          || name.startsWith(RefNames.IMPORTED_PREFIX)
          || (!name.startsWith(Constants.R_TAGS) && isFastForward(oldId, newId, objectsById))) {
        names.add(name);
      } else {
        rejections.add(name + " is not a fast-forward; --force overwrites it");
      }
    });
    Map<String, List<String>> unsentParentsById =
        listParents(
            selectCommits(idsByName.values(), objectsById),
            selectCommits(targetIdsByName.values(), objectsById));
    for (List<String> batchNames : Lists.partition(names, MAX_REFS_PER_PUSH)) {
      Map<String, String> batch =
          Maps.toMap(batchNames, name -> requireNonNull(idsByName.get(name)));
      sendBatch(
          batch, removeAncestors(selectCommits(batch.values(), objectsById), unsentParentsById));
      targetIdsByName.putAll(batch);
    }
  }

  /** Follows tags to their targets. The result lacks the IDs that the repository lacks. */
  private Map<String, PeeledObject> peelObjects(Set<String> ids) {
    String output =
        git.run(
            List.of("cat-file", "--batch-check", "--buffer"),
            ids.stream().map(id -> id + "^{}\n").collect(Collectors.joining()));
    Map<String, PeeledObject> objectsById = new HashMap<>();
    Streams.forEachPair(
        ids.stream(),
        output.lines().map(Splitter.on(' ')::splitToList),
        (id, fields) -> {
          if (!fields.get(1).equals("missing")) {
            objectsById.put(
                id,
                new PeeledObject(fields.getFirst(), fields.get(1).equals(Constants.TYPE_COMMIT)));
          }
        });
    return objectsById;
  }

  private boolean isFastForward(String oldId, String newId, Map<String, PeeledObject> objectsById) {
    return selectCommits(List.of(oldId, newId), objectsById).size() == 2
        && git.run("merge-base", "--independent", oldId, newId)
            .lines()
            .toList()
            .equals(selectCommits(List.of(newId), objectsById));
  }

  /** Returns the parents of each commit that {@code tips} reach and {@code excludedIds} do not. */
  private Map<String, List<String>> listParents(List<String> tips, List<String> excludedIds) {
    return git.run(List.of("rev-list", "--parents", "--stdin"), formatRange(tips, excludedIds))
        .lines()
        .map(Splitter.on(' ')::splitToList)
        .collect(
            Collectors.toMap(
                List::getFirst,
                ids -> ids.subList(1, ids.size()),
                (first, _) -> first,
                HashMap::new));
  }

  private void sendBatch(Map<String, String> idsByName, Set<String> boundaryIds)
      throws IOException {
    Path pack = git.directory().resolve("outgoing.pack");
    git.run(
        List.of("pack-objects", "--quiet", "--revs", "--thin", "--delta-base-offset", "--stdout"),
        formatRange(idsByName.values(), boundaryIds),
        ProcessBuilder.Redirect.to(pack.toFile()));
    int rejectionCount = rejections.size();
    sendCommands(idsByName, BodyPublishers.ofFile(pack));
    // Later packs could build on objects that the project has discarded.
    requireNoRejectionsAfter(rejectionCount);
  }

  private void sendCommands(Map<String, String> idsByName, BodyPublisher pack) throws IOException {
    var commands = new ByteArrayOutputStream();
    var packets = new PacketLineOut(commands);
    String capabilities = "\0report-status push-options";
    for (Map.Entry<String, String> ref : idsByName.entrySet()) {
      String oldId = targetIdsByName.getOrDefault(ref.getKey(), ObjectId.zeroId().name());
      packets.writeString(String.join(" ", oldId, ref.getValue(), ref.getKey()) + capabilities);
      capabilities = "";
    }
    packets.end();
    // A provisional branch would have its name only for the importing user.
    packets.writeString("exclusive");
    packets.writeString("import");
    packets.end();
    HttpRequest request =
        api.newRequest(url)
            .header("Content-Type", "application/x-git-receive-pack-request")
            .POST(BodyPublishers.concat(BodyPublishers.ofByteArray(commands.toByteArray()), pack))
            .build();
    try (InputStream report = api.openStream(request)) {
      for (String line : new PacketLineIn(report).readStrings()) {
        if (line.startsWith("ng ")) {
          rejections.add(line.substring("ng ".length()));
        }
      }
    } catch (UncheckedIOException e) {
      throw new CommandException("The report of a push is incomplete: " + e.getMessage(), e);
    }
  }

  /**
   * Removes what {@code tips} reach from {@code parentsById}, and returns the commits at which the
   * walk left it.
   */
  private static Set<String> removeAncestors(
      List<String> tips, Map<String, List<String>> parentsById) {
    Set<String> boundaryIds = new HashSet<>();
    for (String id :
        ImmutableList.copyOf(
            Traverser.<String>forGraph(commit -> parentsById.getOrDefault(commit, List.of()))
                .breadthFirst(tips))) {
      if (parentsById.remove(id) == null) {
        boundaryIds.add(id);
      }
    }
    return boundaryIds;
  }

  private static List<String> selectCommits(
      Collection<String> ids, Map<String, PeeledObject> objectsById) {
    return ids.stream()
        .flatMap(id -> Stream.ofNullable(objectsById.get(id)))
        .filter(PeeledObject::isCommit)
        .map(PeeledObject::id)
        .toList();
  }

  private static String formatRange(Collection<String> tips, Collection<String> excludedIds) {
    return Stream.concat(tips.stream(), excludedIds.stream().map(id -> "^" + id))
        .collect(Collectors.joining("\n", "", "\n"));
  }
}
