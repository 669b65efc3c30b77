package dev.legate.server.ruleset;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.server.review.NewCommits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevObject;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Finds the commits of a write that one ruleset has yet to accept.
 *
 * <p>A commit is exempt if a branch or tag under the same ruleset reaches it, because it has then
 * passed or is older than the rule. A protected ref trusts only other protected refs, and a new ref
 * also trusts the default branch. Being stored proves nothing: a pack can have any object.
 */
final class UncheckedCommits {
  /** Checking up to this many commits is cheaper than reading every ref to exempt some of them. */
  private static final int MAX_SHORT_WALK_LENGTH = 64;

  /** Refs of one kind trust the same other refs, so they share a walk. */
  private record RefKind(boolean isProtected, boolean isNew) {}

  private record Tip(String refName, ObjectId objectId) {}

  private final ProjectView view;
  private final ObjectReader reader;
  private final String defaultRef;
  private final Predicate<String> selectsRef;
  private final Map<RefKind, List<Tip>> tipsByKind = new LinkedHashMap<>();

  UncheckedCommits(
      ProjectView view, ObjectReader reader, String defaultBranch, Predicate<String> selectsRef) {
    this.view = view;
    this.reader = reader;
    this.defaultRef = RefNames.BRANCH_PREFIX + defaultBranch;
    this.selectsRef = selectsRef;
  }

  void addTip(String refName, ObjectId objectId) {
    RefKind kind = new RefKind(view.isProtected(refName), view.refs().find(refName).isEmpty());
    tipsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(new Tip(refName, objectId));
  }

  Optional<Violation> findViolation(CommitRules rules) throws IOException {
    for (Map.Entry<RefKind, List<Tip>> group : tipsByKind.entrySet()) {
      try (RevWalk walk = new RevWalk(reader)) {
        walk.setRetainBody(false);
        Optional<Violation> violation =
            findViolation(walk, rules, group.getKey(), group.getValue());
        if (violation.isPresent()) {
          return violation;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Violation> findViolation(
      RevWalk walk, CommitRules rules, RefKind kind, List<Tip> tips) throws IOException {
    List<RevCommit> starts = new ArrayList<>();
    for (Tip tip : tips) {
      RevObject object = walk.peel(walk.parseAny(tip.objectId()));
      if (object instanceof RevCommit commit) {
        starts.add(commit);
      } else {
        Optional<Violation> violation = rules.findViolationOutsideCommit(object);
        if (violation.isPresent()) {
          return violation;
        }
      }
    }
    // The old IDs come from the project, because a client can claim any.
    Stream<RefState> nearbyRefs =
        Stream.concat(
                tips.stream().map(Tip::refName), Stream.of(defaultRef).filter(_ -> kind.isNew()))
            .flatMap(name -> view.refs().find(name).stream());
    if (passesShortWalk(walk, rules, starts, listTrustedCommits(walk, kind, nearbyRefs))) {
      return Optional.empty();
    }
    List<RevCommit> trusted =
        listTrustedCommits(
            walk,
            kind,
            Stream.of(RefNames.BRANCH_PREFIX, RefNames.TAG_PREFIX).flatMap(view.refs()::stream));
    startWalk(walk, starts, trusted);
    for (RevCommit commit : walk) {
      Optional<Violation> violation = rules.findViolation(walk, commit);
      if (violation.isPresent() && !isReachable(commit, trusted)) {
        return violation;
      }
    }
    return Optional.empty();
  }

  private static boolean passesShortWalk(
      RevWalk walk, CommitRules rules, List<RevCommit> starts, List<RevCommit> trusted)
      throws IOException {
    startWalk(walk, starts, trusted);
    for (int count = 0; count <= MAX_SHORT_WALK_LENGTH; count++) {
      RevCommit commit = walk.next();
      if (commit == null) {
        return true;
      }
      if (rules.findViolation(walk, commit).isPresent()) {
        return false;
      }
    }
    return false;
  }

  private static void startWalk(RevWalk walk, List<RevCommit> starts, List<RevCommit> trusted)
      throws IOException {
    walk.reset();
    walk.markStart(starts);
    for (RevCommit commit : trusted) {
      walk.markUninteresting(commit);
    }
  }

  private List<RevCommit> listTrustedCommits(RevWalk walk, RefKind kind, Stream<RefState> refs)
      throws IOException {
    Set<RevCommit> commits = new LinkedHashSet<>();
    for (Iterator<RefState> remaining = refs.iterator(); remaining.hasNext(); ) {
      RefState ref = remaining.next();
      if (isTrusted(kind, ref)
          && walk.peel(walk.parseAny(ObjectId.fromString(ref.getObjectId())))
              instanceof RevCommit commit) {
        commits.add(commit);
      }
    }
    return List.copyOf(commits);
  }

  private boolean isTrusted(RefKind kind, RefState ref) {
    String refName = ref.getName();
    return (kind.isNew() && refName.equals(defaultRef))
        || (selectsRef.test(refName)
            && (!kind.isProtected() || view.isProtected(refName))
            && findProvisionalName(ref).map(selectsRef::test).orElse(true));
  }

  /** The pushes of a provisional branch are checked under that name, and not its stored one. */
  private Optional<String> findProvisionalName(RefState ref) {
    return view
        .refs()
        .listHistory(ref.getName(), Math.max(1, ref.getRecreationVersion()), 1)
        .stream()
        .map(RefHistoryEntry::getProvisionalName)
        .filter(name -> !name.isEmpty())
        .findFirst();
  }

  /** A walk by commit times can return a commit that a trusted ref reaches. */
  private boolean isReachable(RevCommit commit, List<RevCommit> trusted) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      List<RevCommit> excluded = new ArrayList<>();
      for (RevCommit id : trusted) {
        excluded.add(walk.parseCommit(id));
      }
      return NewCommits.listCommits(walk, walk.parseCommit(commit), excluded).isEmpty();
    }
  }
}
