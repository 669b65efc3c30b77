package dev.legate.cli.transfer;

import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.core.ref.RefNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Imports one repository. Refs are pushed last, so a project that has all of them is complete,
 * unless a marker says that its LFS objects were skipped.
 */
record ProjectImporter(RestClient api, GitProcess git, Options options) {
  record Options(boolean keepHostRefs, boolean skipLfs, long maxPushBytes) {}

  /** {@code changed} is false if the project already had every ref. */
  record Result(ImportPlan plan, boolean changed) {}

  Result importProject(Source source, Consumer<String> progress) throws IOException {
    ProjectName project = source.project();
    String targetUrl = git.formatRemoteUrl(project);
    ImportPlan plan =
        ImportPlan.create(RemoteRefs.list(git, source.location()), options.keepHostRefs());
    boolean created = createProjectIfMissing(project, plan.defaultBranch());
    RemoteRefs target = RemoteRefs.list(git, targetUrl);
    String fileName = RestClient.encode(source.formatProject());
    Path lfsMarker = git.directory().resolve(fileName + ".lfs-skipped");
    if (plan.listPendingNames(target).isEmpty()
        && (options.skipLfs() || !Files.exists(lfsMarker))) {
      skipReviewNumbers(project, plan, /* confirm= */ true);
      return new Result(plan, created);
    }

    progress.accept("fetching");
    Mirror mirror =
        Mirror.open(git, git.directory().resolve(fileName + ".git"), source.location(), targetUrl);
    // The source may have changed since it was listed.
    plan = ImportPlan.create(mirror.listRefs(), options.keepHostRefs());
    if (!target.idsByName().isEmpty() && !mirror.hasAnyObject(target.idsByName().values())) {
      throw new CommandException(
          "the project exists, and none of its refs is part of the source's history");
    }
    mirror.deleteRefs(plan.omittedNames());
    skipReviewNumbers(project, plan, /* confirm= */ false);
    progress.accept("pushing");
    if (options.skipLfs()) {
      Files.writeString(lfsMarker, "");
    } else {
      mirror.copyLfsObjects();
      Files.deleteIfExists(lfsMarker);
    }
    pushRefs(mirror, plan, target, progress);

    List<String> differing = plan.listPendingNames(RemoteRefs.list(git, targetUrl));
    if (!differing.isEmpty()) {
      throw new CommandException(
          "verification failed: %d refs differ from the source, such as %s"
              .formatted(differing.size(), differing.getFirst()));
    }
    mirror.delete();
    skipReviewNumbers(project, plan, /* confirm= */ true);
    return new Result(plan, true);
  }

  private void pushRefs(
      Mirror mirror, ImportPlan plan, RemoteRefs target, Consumer<String> progress)
      throws IOException {
    RefPusher pusher = mirror.createPusher(api, target);
    List<String> pending = plan.listPendingNames(target);
    String branch = RefNames.BRANCH_PREFIX + plan.defaultBranch();
    if (pending.contains(branch)) {
      mirror.pushHistoryInSteps(
          pusher, branch, target.idsByName().get(branch), options.maxPushBytes(), progress);
    }
    pusher.pushRefs(plan.idsByName());
  }

  private boolean createProjectIfMissing(ProjectName project, String defaultBranch) {
    RestResponse response = api.send("GET", project.toApiPath(), null);
    if (response.status() == 404) {
      api.post(
          "/api/legate/v1/repos",
          Map.of(
              "owner", project.owner(), "name", project.name(), "default_branch", defaultBranch));
      return true;
    }
    String fullName = response.requireSuccess().json().path("full_name").asText();
    if (!fullName.equalsIgnoreCase(project.owner() + "/" + project.name())) {
      throw new CommandException(
          "this is a former name of %s; name that project, or create a new one first"
              .formatted(fullName));
    }
    return false;
  }

  /** With {@code confirm}, fails unless every site has skipped the numbers. */
  private void skipReviewNumbers(ProjectName project, ImportPlan plan, boolean confirm) {
    for (int number : plan.lastReviewNumbers()) {
      api.post(
          "/api/legate/v1/repos/%s/%s/review-numbers/skip"
              .formatted(RestClient.encode(project.owner()), RestClient.encode(project.name())),
          Map.of("through", number, "confirm", confirm));
    }
  }
}
