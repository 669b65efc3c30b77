package dev.legate.cli.transfer;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.HistorySummary.LfsPointer;
import dev.legate.cli.transfer.ImportOptions.Mode;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.cli.transfer.gerrit.GerritReviews;
import dev.legate.cli.transfer.gerrit.HiddenChanges;
import dev.legate.cli.transfer.github.GitHubRepository;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Copies what a source's refs hold, Gerrit's changes included. It succeeds only after a comparison
 * has found the project equal in refs, HEAD and LFS objects. The server guarantees their history.
 *
 * @param force whether to overwrite and delete refs
 */
record RepositoryCopier(
    ImportApi project,
    GitProcess git,
    OldHost host,
    ImportOptions options,
    boolean force,
    Source source,
    Consumer<String> progress) {
  /** Bounds the copies of a source that keeps changing. */
  private static final int MAX_COPY_COUNT = 3;

  /** The refs of the source with which the project is equal, and their summary. */
  record Copy(RemoteRefs refs, HistorySummary summary) {}

  Copy copyUntilEqual(
      RemoteRefs firstListing,
      Optional<GitHubRepository> repository,
      ReviewUploader reviews,
      ImportResult result)
      throws IOException {
    RemoteRefs advertised = firstListing;
    int lastIssueNumber = repository.map(GitHubRepository::fetchLastNumber).orElse(0);
    for (int copyCount = 0; ; copyCount++) {
      RemoteRefs target = project.listRefs(getTargetUrl());
      Optional<HistorySummary> summary =
          HistorySummary.load(getPath(".json"), HistorySummary.computeDigest(advertised, options));
      ImportPlan plan =
          ImportPlan.create(
              advertised,
              options,
              summary.map(HistorySummary::hiddenChanges).orElse(HiddenChanges.NONE));
      List<String> differences = new ArrayList<>(plan.listDifferences(target, force));
      List<LfsPointer> missingPointers =
          new LfsCopier(project.api(), getTargetUrl())
              .listMissing(summary.map(HistorySummary::lfsPointers).orElse(List.of()));
      if (!options.skipLfs()) {
        missingPointers.forEach(pointer -> differences.add("the LFS object " + pointer.oid()));
      }
      Optional<GerritReviews> changes = findChanges(advertised, plan);
      changes.stream()
          .flatMap(found -> reviews.listPendingNumbers(found).stream())
          .forEach(number -> differences.add("change " + number));
      if (differences.isEmpty() && summary.isPresent()) {
        if (options.privateChanges() != ImportOptions.PrivateChanges.PUBLISH) {
          reviews.withholdReviews(summary.get().hiddenChanges());
        }
        // With a GitHub API too, the open reviews that are no changes are pull requests.
        changes.filter(_ -> host.githubUsers().isEmpty()).ifPresent(reviews::closeDeletedReviews);
        // A mirror's next pass then fetches only what has changed.
        if (options.mode() != Mode.MIRROR) {
          Disk.deleteRecursively(getPath(".git"));
        }
        List<Integer> lastNumbers = host.listLastNumbers(plan, summary.get(), lastIssueNumber);
        project.skipNumbers(lastNumbers, /* confirm= */ true);
        result.addRefs(plan, options, missingPointers.size(), lastNumbers);
        return new Copy(advertised, summary.get());
      }
      if (copyCount == MAX_COPY_COUNT) {
        throw new CommandException(
            "after %d copies the project still differs in %s; stop the pushes to the source, or use --mirror"
                .formatted(copyCount, Iterables.getFirst(differences, "its refs")));
      }
      RemoteRefs copied = copyRepository(advertised, target, lastIssueNumber, reviews, result);
      advertised =
          options.mode() == Mode.MIRROR ? copied : RemoteRefs.listSource(git, source.location());
    }
  }

  /** Returns the refs that it has copied, which can be newer than {@code advertised}. */
  private RemoteRefs copyRepository(
      RemoteRefs advertised,
      RemoteRefs target,
      int lastIssueNumber,
      ReviewUploader reviews,
      ImportResult result)
      throws IOException {
    progress.accept("fetching");
    Mirror mirror = Mirror.open(git, getPath(".git"), source, getTargetUrl());
    // A fetch does not update HEAD.
    RemoteRefs fetched = mirror.listRefs().withHeadOf(advertised);
    HiddenChanges hidden = mirror.findHiddenChanges(fetched);
    ImportPlan plan = ImportPlan.create(fetched, options, hidden);
    if (!target.idsByName().isEmpty() && !mirror.hasAnyObject(target.idsByName().values())) {
      throw new CommandException(
          "the project exists, and none of its refs is part of the source's history");
    }
    HistorySummary summary =
        mirror.summarizeHistory(plan, HistorySummary.computeDigest(fetched, options), hidden);
    summary.save(getPath(".json"));
    project.skipNumbers(host.listLastNumbers(plan, summary, lastIssueNumber), /* confirm= */ false);
    progress.accept("pushing");
    LfsCopier copier = new LfsCopier(project.api(), getTargetUrl());
    List<LfsPointer> missingPointers =
        options.skipLfs() ? List.of() : copier.listMissing(summary.lfsPointers());
    mirror.copyLfsObjects(copier, missingPointers);
    RefPusher pusher = updateRefsDespitePurges(mirror, plan, target);
    result.setChanged(!missingPointers.isEmpty() || !plan.listDifferences(target, force).isEmpty());
    findChanges(fetched, plan).ifPresent(reviews::uploadReviews);
    pusher.requireNoRejections();
    return fetched;
  }

  /**
   * A pending purge refuses the commits of a withheld change that the source shows again. The end
   * of the pass renews the purge of those that are still private.
   */
  private RefPusher updateRefsDespitePurges(Mirror mirror, ImportPlan plan, RemoteRefs target)
      throws IOException {
    List<String> purgePaths =
        target.idsByName().isEmpty() ? List.of() : project.listExpiringPurges();
    try {
      return updateRefs(mirror, plan, target);
    } catch (CommandException e) {
      if (purgePaths.isEmpty()) {
        throw e;
      }
      purgePaths.forEach(path -> AccountDirectory.deleteIfPresent(project.api(), path));
      return updateRefs(mirror, plan, project.listRefs(getTargetUrl()));
    }
  }

  private RefPusher updateRefs(Mirror mirror, ImportPlan plan, RemoteRefs target)
      throws IOException {
    RefPusher pusher = mirror.createPusher(project.api(), target, force);
    pusher.forceDeleteRefs(plan.listExposedNames(target));
    // A deletion can free the name of a new ref, but the default branch cannot be deleted.
    Map<Boolean, List<String>> extraNames =
        plan.listExtraNames(target, force).stream()
            .collect(partitioningBy(name -> target.headTarget().equals(Optional.of(name))));
    pusher.deleteRefs(extraNames.getOrDefault(false, List.of()));
    String branch = RefNames.BRANCH_PREFIX + plan.chooseDefaultBranch();
    if (plan.listPendingNames(target).contains(branch)) {
      mirror.pushHistoryInSteps(
          pusher, branch, target.idsByName().get(branch), options.maxPushBytes(), progress);
    }
    if (target.headId().isEmpty()) {
      // Otherwise a branch of the first batch would become the default, and be protected.
      pusher.pushRefs(Maps.filterKeys(plan.idsByName(), branch::equals));
    }
    pusher.pushRefs(plan.idsByName());
    if (plan.hasOtherHead(target)) {
      project.setDefaultBranch(plan.chooseDefaultBranch());
    }
    pusher.deleteRefs(extraNames.getOrDefault(true, List.of()));
    return pusher;
  }

  private Optional<GerritReviews> findChanges(RemoteRefs refs, ImportPlan plan) {
    if (options.skipReviews() || !refs.hasNoteDbRefs()) {
      return Optional.empty();
    }
    NavigableMap<String, String> idsByName = new TreeMap<>(refs.idsByName());
    plan.omittedNames().forEach(idsByName::remove);
    return Optional.of(
        new GerritReviews(
            git.inDirectory(getPath(".git")),
            idsByName,
            host.gerritSites().getAccounts(source.findDirectory())));
  }

  private String getTargetUrl() {
    return git.formatRemoteUrl(source.project());
  }

  private Path getPath(String extension) {
    return git.directory().resolve(RestClient.encode(source.formatProject()) + extension);
  }
}
