package dev.legate.server.ruleset;

import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Rule;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.ruleset.Rulesets.Subject;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.review.CommitGraph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevObject;
import org.eclipse.jgit.revwalk.RevWalk;

/** The rules of one ruleset that examine a commit. */
final class CommitRules {
  /**
   * The merge that the commits belong to.
   *
   * @param exemptId a commit whose message is not checked
   */
  record Merge(ObjectId headId, Optional<ObjectId> exemptId) {}

  private final Optional<Merge> merge;
  private final CatalogView catalog;
  private final ObjectReader reader;
  private final List<Rule> rules;
  private final FileRules fileRules;

  CommitRules(
      CatalogView catalog,
      RulesetDefinition definition,
      ObjectReader reader,
      Optional<Merge> merge) {
    this.merge = merge;
    this.catalog = catalog;
    this.reader = reader;
    this.rules = Rulesets.listRules(definition, Subject.COMMIT);
    this.fileRules = new FileRules(Rulesets.listRules(definition, Subject.FILE), reader);
  }

  boolean isEmpty() {
    return rules.isEmpty() && fileRules.isEmpty();
  }

  Optional<Violation> findViolation(RevWalk walk, RevCommit commit) throws IOException {
    Optional<Violation> violation = evaluateRules(walk, commit);
    if (violation.isEmpty()
        || merge.isEmpty()
        || CommitGraph.isAncestor(reader, commit, merge.get().headId())) {
      return violation;
    }
    // The merge has created this commit, so its ID would lead nowhere.
    String title = RevCommit.parse(reader.open(commit).getCachedBytes()).getShortMessage();
    return violation.map(found ->
        new Violation(found.rule(), "the new commit " + Violation.quote(title), found.problem()));
  }

  private Optional<Violation> evaluateRules(RevWalk walk, RevCommit commit) throws IOException {
    String subject = "commit " + commit.name();
    if (!rules.isEmpty()) {
      // The walk keeps no bodies, so that its memory does not depend on the messages.
      RevCommit parsed = RevCommit.parse(reader.open(commit).getCachedBytes());
      for (Rule rule : rules) {
        Optional<String> problem = findProblem(rule, parsed);
        if (problem.isPresent()) {
          return Optional.of(new Violation(rule, subject, problem.get()));
        }
      }
    }
    if (fileRules.isEmpty()) {
      return Optional.empty();
    }
    List<ObjectId> parentTreeIds = new ArrayList<>();
    for (RevCommit parent : commit.getParents()) {
      walk.parseHeaders(parent);
      parentTreeIds.add(parent.getTree());
    }
    return fileRules.findViolation(subject, commit.getTree(), parentTreeIds, findBaseTree(commit));
  }

  private Optional<ObjectId> findBaseTree(RevCommit commit) throws IOException {
    if (commit.getParentCount() < 2) {
      return Optional.empty();
    }
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      List<ObjectId> baseIds =
          CommitGraph.listMergeBases(walk, commit.getParent(0), commit.getParent(1));
      return baseIds.isEmpty()
          ? Optional.empty()
          : Optional.of(walk.parseCommit(baseIds.getFirst()).getTree());
    }
  }

  /** Checks a tree or a blob that a ref points to. */
  Optional<Violation> findViolationOutsideCommit(RevObject object) throws IOException {
    return object.getType() == Constants.OBJ_TREE
        ? fileRules.findViolation("tree " + object.name(), object, List.of(), Optional.empty())
        : fileRules.findBlobViolation(object);
  }

  private Optional<String> findProblem(Rule rule, RevCommit commit) {
    return switch (rule.getTypeCase()) {
      case REQUIRED_LINEAR_HISTORY ->
          Optional.of("is a merge commit; rebase or squash instead")
              .filter(_ -> commit.getParentCount() > 1);
      case REQUIRED_SIGNATURES ->
          CommitSignatures.findProblem(
              catalog, commit, CommitInfo.from(commit).committer().email());
      // Git ends a message with a line break, which would make `$` and `ends_with` fail.
      case COMMIT_MESSAGE_PATTERN ->
          TextPatterns.findMismatch(rule, CommitInfo.from(commit).message().stripTrailing())
              .filter(_ -> merge.flatMap(Merge::exemptId).filter(commit::equals).isEmpty())
              .map(expectation -> "needs a message that " + expectation);
      case COMMIT_AUTHOR_EMAIL_PATTERN ->
          findAddressProblem(rule, "author", CommitInfo.from(commit).author().email());
      case COMMITTER_EMAIL_PATTERN ->
          findAddressProblem(rule, "committer", CommitInfo.from(commit).committer().email());
      default -> throw new IllegalArgumentException("Not a commit rule: " + rule.getTypeCase());
    };
  }

  private static Optional<String> findAddressProblem(Rule rule, String role, String address) {
    return TextPatterns.findMismatch(rule, address)
        .map(expectation ->
            "has the %s address %s, and needs one that %s"
                .formatted(role, Violation.quote(address), expectation));
  }
}
