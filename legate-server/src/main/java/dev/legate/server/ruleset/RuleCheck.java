package dev.legate.server.ruleset;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.lease.SiteScopes;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.Reviews;
import dev.legate.core.ruleset.RulesetProtection;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.ruleset.Rulesets.Subject;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.review.CommitGraph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;

/**
 * Checks the writes of one request against the rulesets that bind its user. It reads only this
 * node's catalog and the project, so it needs no other site.
 */
public final class RuleCheck {
  private final CatalogView catalog;
  private final Project project;
  private final Actor actor;
  private final List<Ruleset> rulesets = new ArrayList<>();
  private final List<Ruleset> bypassedRulesets = new ArrayList<>();

  public RuleCheck(CatalogView catalog, ProjectAccess access) {
    this(catalog, access.project(), access.toActor());
  }

  public RuleCheck(CatalogView catalog, Project project, Actor actor) {
    this.catalog = catalog;
    this.project = project;
    this.actor = actor;
    for (Ruleset ruleset : Rulesets.listActive(catalog, project)) {
      (BypassActors.includes(catalog, ruleset, actor) ? bypassedRulesets : rulesets).add(ruleset);
    }
  }

  /** Returns whether no ruleset binds the user. */
  public boolean isEmpty() {
    return rulesets.isEmpty();
  }

  /** Returns the value of {@code Push.bypassed_ruleset_ids}. */
  public List<Long> listBypassedIds() {
    return Lists.transform(bypassedRulesets, Ruleset::getId);
  }

  /** Checks the refs and the new commits of {@code updates}, which take effect together. */
  public void requirePushAllowed(ProjectView view, ObjectReader reader, List<RefUpdate> updates)
      throws IOException {
    updates.forEach(update -> requireRefAllowed(view, update));
    requireCommitsAllowed(view, reader, updates);
  }

  /** Checks the name of the ref and the kind of its update. */
  public void requireRefAllowed(ProjectView view, RefUpdate update) {
    requireRefAllowed(view, update, /* isMerge= */ false);
  }

  /** Checks the commits that {@code updates} bring. An upload counts as an update of its target. */
  public void requireCommitsAllowed(ProjectView view, ObjectReader reader, List<RefUpdate> updates)
      throws IOException {
    requireNoRefusal(findCommitRefusal(view, reader, updates, Optional.empty()));
  }

  /** Returns whether a rule for commits or files binds the user in {@code refName}. */
  public boolean checksCommits(String refName) {
    return rulesets.stream()
        .filter(ruleset -> selectsRef(ruleset, refName))
        .flatMap(ruleset -> ruleset.getDefinition().getRulesList().stream())
        .map(Rulesets::getSubject)
        .anyMatch(subject -> subject == Subject.COMMIT || subject == Subject.FILE);
  }

  private Optional<String> findCommitRefusal(
      ProjectView view,
      ObjectReader reader,
      List<RefUpdate> updates,
      Optional<CommitRules.Merge> merge)
      throws IOException {
    for (Ruleset ruleset : rulesets) {
      CommitRules rules = new CommitRules(catalog, ruleset.getDefinition(), reader, merge);
      if (rules.isEmpty()) {
        continue;
      }
      Predicate<String> selectsRef = name -> selectsRef(ruleset, name);
      UncheckedCommits commits =
          new UncheckedCommits(view, reader, project.getDefaultBranch(), selectsRef);
      String defaultRef = RefNames.BRANCH_PREFIX + project.getDefaultBranch();
      boolean lacksDefault =
          view.refs().find(defaultRef).isEmpty()
              && updates.stream().map(RefUpdate::getName).noneMatch(defaultRef::equals);
      for (RefUpdate update : updates) {
        if (!update.getNewId().isEmpty()) {
          Stream.concat(
                  listNames(view, update).stream(),
                  Stream.of(defaultRef).filter(_ -> lacksDefault && mayBecomeDefault(view, update)))
              .filter(selectsRef)
              .forEach(name -> commits.addTip(name, ObjectId.fromString(update.getNewId())));
        }
      }
      Optional<Violation> violation = commits.findViolation(rules);
      if (violation.isPresent()) {
        return Optional.of(violation.get().formatMessage(ruleset));
      }
    }
    return Optional.empty();
  }

  private static void requireNoRefusal(Optional<String> refusal) {
    if (refusal.isPresent()) {
      throw new RefusedException(Code.FORBIDDEN, refusal.get());
    }
  }

  /** Checks a revision of {@code review} that the server has created. */
  public void requireRevisionAllowed(
      ProjectView view, ObjectReader reader, Review review, ObjectId headId) throws IOException {
    if (isEmpty()) {
      return;
    }
    RefUpdate.Builder update = RefUpdate.newBuilder().setNewId(headId.name());
    if (review.getSourceBranch().isEmpty() || review.getDetached()) {
      requireCommitsAllowed(
          view, reader, List.of(update.setName(Reviews.getTargetRef(review)).build()));
      return;
    }
    String oldId = Reviews.getHeadId(review);
    update
        .setName(Reviews.getSourceRef(review))
        .setOldId(oldId)
        .setFastForward(CommitGraph.isAncestor(reader, ObjectId.fromString(oldId), headId));
    requirePushAllowed(view, reader, List.of(update.build()));
  }

  /** Checks the result of a merge. The project's protection rules decide on the review itself. */
  public void requireMergeAllowed(
      ProjectView view, ObjectReader reader, Review review, ObjectId newId) throws IOException {
    requireTargetAllowed(view, review);
    requireNoRefusal(findMergeRefusal(view, reader, review, newId, /* checksTipMessage= */ true));
  }

  /** Checks the commits that a merge adds to its target, which then has the tip {@code newId}. */
  public Optional<String> findMergeRefusal(
      ProjectView view,
      ObjectReader reader,
      Review review,
      ObjectId newId,
      boolean checksTipMessage)
      throws IOException {
    ObjectId headId = ObjectId.fromString(Reviews.getHeadId(review));
    return findCommitRefusal(
        view,
        reader,
        List.of(describeMerge(view, review, newId.name())),
        Optional.of(
            new CommitRules.Merge(headId, Optional.of(newId).filter(_ -> !checksTipMessage))));
  }

  /** Checks what no merge into the review's target can meet, whatever its commits are. */
  public void requireTargetAllowed(ProjectView view, Review review) {
    String targetRef = Reviews.getTargetRef(review);
    for (Ruleset ruleset : Iterables.concat(rulesets, bypassedRulesets)) {
      if (selectsRef(ruleset, targetRef)
          && !RulesetProtection.isApplied(view, ruleset, project.getDefaultBranch())) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "the ruleset \"%s\" is still pending in this project; try again"
                .formatted(ruleset.getDefinition().getName()));
      }
    }
    requireRefAllowed(
        view, describeMerge(view, review, Reviews.getHeadId(review)), /* isMerge= */ true);
  }

  private static RefUpdate describeMerge(ProjectView view, Review review, String newId) {
    String targetRef = Reviews.getTargetRef(review);
    return RefUpdate.newBuilder()
        .setName(targetRef)
        .setOldId(view.refs().getObjectId(targetRef))
        .setNewId(newId)
        .setFastForward(true)
        .build();
  }

  public boolean allowsDeletion(ProjectView view, String refName, String objectId) {
    try {
      requireRefAllowed(view, RefUpdate.newBuilder().setName(refName).setOldId(objectId).build());
      return true;
    } catch (RefusedException e) {
      return false;
    }
  }

  private void requireRefAllowed(ProjectView view, RefUpdate update, boolean isMerge) {
    if (isEmpty() || RefNames.isUpload(update.getName())) {
      return;
    }
    for (String name : listNames(view, update)) {
      for (Ruleset ruleset : rulesets) {
        if (!selectsRef(ruleset, name)) {
          continue;
        }
        for (Rule rule : ruleset.getDefinition().getRulesList()) {
          Optional<String> problem =
              Rulesets.getSubject(rule) == Subject.MERGE
                  ? RefRules.findDirectPushProblem(update, actor).filter(_ -> !isMerge)
                  : RefRules.findProblem(rule, name, update);
          requireNoRefusal(
              problem.map(text ->
                  new Violation(rule, Repository.shortenRefName(name), text)
                      .formatMessage(ruleset)));
        }
      }
    }
  }

  private boolean selectsRef(Ruleset ruleset, String refName) {
    return Rulesets.selectsRef(ruleset.getDefinition(), project.getDefaultBranch(), refName);
  }

  /** A push can make a new branch the default of a project that lacks its default branch. */
  private static boolean mayBecomeDefault(ProjectView view, RefUpdate update) {
    return update.getOldId().isEmpty()
        && RefNames.isBranch(update.getName())
        && !SiteScopes.isUnderSiteName(view, update.getName());
  }

  /** A provisional branch obeys the rules of the name that it is about to get, too. */
  private static List<String> listNames(ProjectView view, RefUpdate update) {
    String name = update.getName();
    if (RefNames.isUpload(name)) {
      return List.of(RefNames.BRANCH_PREFIX + update.getReviewUpload().getTargetBranch());
    }
    return AliasView.findByStoredRef(view, name)
        .filter(alias -> alias.getState() == BranchAlias.State.PROVISIONAL)
        .map(alias -> List.of(name, alias.getName()))
        .orElse(List.of(name));
  }
}
