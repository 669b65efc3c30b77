package dev.legate.server.graphql;

import static com.google.common.base.Strings.emptyToNull;

import dev.legate.core.alias.AliasView;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Label;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.StateFilter;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.ProjectPermissions;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.ProjectLabels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevWalk;

/** A project, with its branches and labels. */
record RepositoryNodes(QueryContext context, ProjectAccess access) {
  /** Any name is a label. */
  GraphObject renderLabel(String name) {
    Label label = ProjectLabels.getLabel(access.project(), name);
    return new GraphObject()
        .put("id", GitHubJson.formatNodeId("Label", name))
        .put("name", name)
        .put("color", label.getColor())
        .put("description", emptyToNull(label.getDescription()));
  }

  GraphObject renderRepository() {
    Project project = access.project();
    PullRequestNodes reviews = new PullRequestNodes(context, access);
    return new GraphObject("Repository")
        .put("id", GitHubJson.formatNodeId("Repository", project.getId()))
        .put("databaseId", project.getId())
        .put("name", project.getName())
        .put("nameWithOwner", access.fullName())
        .put("description", emptyToNull(project.getDescription()))
        .put("url", context.urls().getHtmlUrl(project))
        .put("sshUrl", context.urls().getSshUrl(project))
        .put("createdAt", GitHubJson.formatTime(project.getCreatedAtMillis()))
        .put("updatedAt", GitHubJson.formatTime(project.getUpdatedAtMillis()))
        .put("visibility", project.getVisibility())
        .put("isPrivate", project.getVisibility() == Project.Visibility.PRIVATE)
        .put("isArchived", project.getLifecycle() == Project.Lifecycle.ARCHIVED)
        .put("viewerPermission", access.permission())
        .put("viewerCanAdminister", access.has(Permission.ADMIN))
        .put("autoMergeAllowed", true)
        .put("mergeCommitAllowed", !project.getMergeCommitDisabled())
        .put("rebaseMergeAllowed", !project.getRebaseDisabled())
        .put("squashMergeAllowed", !project.getSquashDisabled())
        .compute("pushedAt", _ -> context.findPushTime(project).map(GitHubJson::formatTime))
        .compute("owner", _ -> renderOwner())
        .compute("isInOrganization", _ -> renderOwner().type().equals("Organization"))
        .compute("isEmpty", _ -> findBranch(project.getDefaultBranch()).isEmpty())
        .compute("defaultBranchRef", _ -> findBranch(project.getDefaultBranch()))
        .compute("assignableUsers", this::listCollaborators)
        .compute("ref", this::resolveRef)
        .compute("release", new ReleaseNodes(context, access)::findRelease)
        .compute("releases", new ReleaseNodes(context, access)::listReleases)
        .compute("label", arguments -> renderLabel(arguments.getString("name")))
        .compute(
            "labels",
            arguments ->
                Connections.pageList(
                    arguments,
                    ProjectLabels.listNames(
                        project,
                        context.readProject(access, snapshot -> snapshot.reviews().listLabels())),
                    this::renderLabel))
        .compute(
            "pullRequest",
            arguments -> reviews.loadReview(arguments.find("number", Integer.class).orElseThrow()))
        .compute(
            "issueOrPullRequest",
            arguments -> reviews.loadReview(arguments.find("number", Integer.class).orElseThrow()))
        .compute(
            "object",
            arguments -> new CommitNodes(context, access).findCommit(arguments.getString("oid")))
        .compute(
            "pullRequests",
            arguments ->
                Connections.pageList(
                    arguments,
                    context.readProject(
                        access,
                        snapshot ->
                            listNumbers(
                                snapshot.reviews(),
                                access.getAliases(snapshot.project()),
                                arguments)),
                    reviews::loadReview));
  }

  GraphObject renderOwner() {
    return new AccountNodes(context)
        .renderAccount(
            context.services().catalog().view().requireAccount(access.project().getOwnerId()));
  }

  Optional<GraphObject> findBranch(String name) {
    return findRef(RefNames.BRANCH_PREFIX + name);
  }

  private Optional<GraphObject> resolveRef(Arguments arguments) {
    String name = arguments.getString("qualifiedName");
    return findRef(name).or(() -> findBranch(name)).or(() -> findRef(RefNames.TAG_PREFIX + name));
  }

  private Optional<GraphObject> findRef(String name) {
    return context.readProject(
        access,
        snapshot -> {
          String objectId = access.getAliases(snapshot.project()).refs().getObjectId(name);
          if (objectId.isEmpty()) {
            return Optional.empty();
          }
          try (RevWalk walk = new RevWalk(snapshot.reader())) {
            ObjectId tip = walk.peel(walk.parseAny(ObjectId.fromString(objectId))).copy();
            return Optional.of(renderRef(name, tip, snapshot.project().listProtectionRules(name)));
          }
        });
  }

  private GraphObject renderRef(String name, ObjectId tip, List<ProtectionRule> rules) {
    CommitNodes commits = new CommitNodes(context, access);
    Optional<GraphObject> target = commits.findCommit(tip.name());
    return new GraphObject()
        .put("id", GitHubJson.formatNodeId("Ref", name))
        .put("name", Repository.shortenRefName(name))
        .put("target", target)
        .compute(
            "compare",
            arguments ->
                target.map(_ -> commits.compareWithBranch(tip, arguments.getString("headRef"))))
        .put("branchProtectionRule", renderProtection(rules));
  }

  private static Optional<GraphObject> renderProtection(List<ProtectionRule> rules) {
    return Optional.of(MergeRules.combineRules(rules))
        .filter(_ -> !rules.isEmpty())
        .map(rule ->
            new GraphObject()
                .put("requiredApprovingReviewCount", rule.getRequiredApprovals())
                .put("requiresStrictStatusChecks", rule.getRequireUpToDate()));
  }

  private GraphObject listCollaborators(Arguments arguments) {

    return Connections.pageList(
        arguments,
        new ProjectPermissions(context.services().catalog().view())
            .streamCollaborators(access.project())
            .toList(),
        new AccountNodes(context)::renderAccount);
  }

  private static List<Integer> listNumbers(
      ReviewView reviews, AliasView aliases, Arguments arguments) {
    Optional<String> base = arguments.findString("baseRefName").map(aliases::resolveBranch);
    Optional<String> head = arguments.findString("headRefName").map(aliases::resolveBranch);
    List<String> states = arguments.listStrings("states");
    List<Integer> numbers = new ArrayList<>();
    Predicate<Review> visitor =
        review -> {
          if ((states.isEmpty() || states.contains(review.getState().name()))
              && base.stream().allMatch(review.getTargetBranch()::equals)
              && head.stream().allMatch(PullRequestNodes.getHeadName(review)::equals)) {
            numbers.add(review.getNumber());
          }
          return true;
        };
    if (arguments.getObject("orderBy").getString("field").equals("UPDATED_AT")) {
      reviews.scanByUpdateTime(ScanOrder.ASCENDING, visitor);
    } else {
      reviews.scanByCreationTime(
          states.equals(List.of("OPEN")) ? StateFilter.OPEN : StateFilter.ALL,
          ScanOrder.ASCENDING,
          visitor);
    }
    return numbers;
  }
}
