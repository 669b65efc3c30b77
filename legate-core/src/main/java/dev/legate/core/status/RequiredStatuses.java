package dev.legate.core.status;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.legate.core.imports.ImportView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.StatusReporter;
import dev.legate.core.proto.VoteTally;
import dev.legate.core.review.ReviewTables;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which statuses of a commit count for the rules of a review's target. */
public final class RequiredStatuses {
  /** A required status that is older than this many others must be reported again. */
  private static final int MAX_SCANNED_COUNT = 10_000;

  private RequiredStatuses() {}

  /** Returns the logins that may report {@code context}, or none if every writer may. */
  public static List<String> listReporters(ProtectionRule rule, String context) {
    return rule.getStatusReportersList().stream()
        .filter(reporter -> reporter.getContext().equalsIgnoreCase(context))
        .map(StatusReporter::getLogin)
        .distinct()
        .toList();
  }

  /** Returns a required status of {@code commitId} that has failed, as opposed to a pending one. */
  public static Optional<MergeBlocker> findFailure(
      ReviewView view, Review review, String commitId, VoteTally tally) {
    return evaluateRequirements(view, review, commitId, tally.getContributorLoginsList()).stream()
        .filter(requirement ->
            requirement.counted != null && CommitStatuses.isFailing(requirement.counted))
        .findFirst()
        .flatMap(Requirement::findBlocker);
  }

  public static List<MergeBlocker> listBlockers(
      ReviewView view, Review review, String commitId, VoteTally tally) {
    return evaluateRequirements(view, review, commitId, tally.getContributorLoginsList()).stream()
        .flatMap(requirement -> requirement.findBlocker().stream())
        .distinct()
        .toList();
  }

  /**
   * Returns one status for each context of the review's head: the one that decides it if it is
   * required, and otherwise the latest. A missing one is pending, and has the ID 0.
   */
  public static List<CommitStatus> listByContext(
      ReviewView view, Review review, Set<String> contributorLogins) {
    String headId = Reviews.getHeadId(review);
    Map<String, CommitStatus> byContext = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Requirement requirement : evaluateRequirements(view, review, headId, contributorLogins)) {
      CommitStatus missing =
          CommitStatus.newBuilder()
              .setCommitId(headId)
              .setContext(requirement.context)
              .setCreated(review.getUpdated())
              .setDescription("Waiting for this required status")
              .build();
      // Several rules can require one context, from different reporters.
      byContext.merge(
          requirement.context,
          requireNonNullElse(requirement.counted, missing),
          (first, next) -> first.getState() == CommitStatus.State.SUCCESS ? next : first);
    }
    view.listLatestStatuses(headId)
        .forEach(status -> byContext.putIfAbsent(status.getContext(), status));
    return List.copyOf(byContext.values());
  }

  /** Returns the statuses that decide the requirements. */
  static List<CommitStatus> listCounted(
      ReviewView view, Review review, String commitId, Set<String> contributorLogins) {
    return evaluateRequirements(view, review, commitId, contributorLogins).stream()
        .flatMap(requirement -> Stream.ofNullable(requirement.counted))
        .distinct()
        .toList();
  }

  private static List<Requirement> evaluateRequirements(
      ReviewView view, Review review, String commitId, Collection<String> otherLogins) {
    Set<String> contributorLogins = new HashSet<>(otherLogins);
    contributorLogins.add(review.getAuthor().getLogin());
    List<String> unknownNames = new ImportView(view.project()).listUnknownContributors(review);
    List<Requirement> requirements = new ArrayList<>();
    for (ProtectionRule rule : view.project().listProtectionRules(Reviews.getTargetRef(review))) {
      for (String context : rule.getRequiredStatusesList()) {
        requirements.add(
            new Requirement(
                context, listReporters(rule, context), contributorLogins, unknownNames));
      }
    }
    if (requirements.isEmpty()) {
      return List.of();
    }
    List<Requirement> undecided = new ArrayList<>(requirements);
    AtomicInteger scannedCount = new AtomicInteger();
    view.project()
        .tables()
        .scan(
            ReviewTables.STATUSES,
            Key.of(commitId),
            ScanOrder.DESCENDING,
            status -> {
              undecided.removeIf(requirement -> requirement.visitStatus(status));
              return !undecided.isEmpty() && scannedCount.incrementAndGet() < MAX_SCANNED_COUNT;
            });
    if (scannedCount.get() == MAX_SCANNED_COUNT) {
      undecided.forEach(requirement -> requirement.counted = null);
    }
    requirements.forEach(requirement -> requirement.countUnknownFailure(view.project().tables()));
    return requirements;
  }

  private static final class Requirement {
    private final String context;
    private final List<String> reporters;
    private final Set<String> contributorLogins;
    private final Set<String> visitedLogins = new HashSet<>();

    /** The contributors of an imported review who have no account. Any reporter can be one. */
    private final List<String> unknownNames;

    private final List<String> unconfirmedLogins = new ArrayList<>();

    /** The successes that only withdraw the earlier statuses of their accounts. */
    private final List<CommitStatus> withdrawals = new ArrayList<>();

    private @Nullable CommitStatus counted;
    private String ignoredLogin = "";

    Requirement(
        String context,
        List<String> reporters,
        Set<String> contributorLogins,
        List<String> unknownNames) {
      this.unknownNames = unknownNames;
      this.context = context;
      this.reporters = reporters;
      this.contributorLogins = contributorLogins;
    }

    /** Takes the next older status, and returns whether it decides the requirement. */
    boolean visitStatus(CommitStatus status) {
      String login = status.getCreator().getLogin();
      List<String> logins = listLogins(status);
      boolean named = !Collections.disjoint(reporters, logins);
      if (!status.getContext().equalsIgnoreCase(context)
          || !(named || reporters.isEmpty())
          || visitedLogins.contains(login)) {
        return false;
      }
      visitedLogins.addAll(logins);
      // A contributor's success only withdraws that contributor's own earlier statuses.
      if (!named && status.getState() == CommitStatus.State.SUCCESS) {
        withdrawals.add(status);
        if (!Collections.disjoint(contributorLogins, logins)) {
          ignoredLogin = login;
          return false;
        }
        if (unconfirmedLogins.size() < unknownNames.size()) {
          unconfirmedLogins.add(login);
          return false;
        }
      }
      counted = status;
      return true;
    }

    /** A success replaces only the failures that its site had received. */
    void countUnknownFailure(Tables tables) {
      if (counted != null) {
        counted =
            ConcurrentStatuses.streamUnknownFailures(tables, counted)
                .filter(failure ->
                    reporters.isEmpty() || !Collections.disjoint(reporters, listLogins(failure)))
                .filter(failure -> !isWithdrawn(failure))
                .findFirst()
                .orElse(counted);
      }
    }

    private boolean isWithdrawn(CommitStatus failure) {
      return withdrawals.stream()
          .filter(success -> listLogins(success).contains(failure.getCreator().getLogin()))
          .anyMatch(success -> ConcurrentStatuses.hasReceived(success, failure));
    }

    private static List<String> listLogins(CommitStatus status) {
      return Lists.asList(
          status.getCreator().getLogin(),
          status.getCreatorFormerLoginsList().toArray(String[]::new));
    }

    Optional<MergeBlocker> findBlocker() {
      if (counted != null && counted.getState() == CommitStatus.State.SUCCESS) {
        return Optional.empty();
      }
      String state =
          counted == null
              ? "is missing"
              : "reports " + counted.getState().name().toLowerCase(Locale.ROOT);
      String source =
          counted == null ? String.join(" or ", reporters) : counted.getCreator().getLogin();
      return Optional.of(
          new MergeBlocker(
              MergeBlocker.Kind.STATUS,
              "the required status %s %s%s%s"
                  .formatted(
                      context,
                      state,
                      source.isEmpty() ? "" : " from " + source,
                      describeIgnoredSuccess())));
    }

    private String describeIgnoredSuccess() {
      if (!unconfirmedLogins.isEmpty()) {
        return " (%s can be %s of the old host, so it takes a success from %d accounts, or from one that the rule names)"
            .formatted(
                String.join(" or ", unconfirmedLogins),
                String.join(" or ", unknownNames),
                unknownNames.size() + 1);
      }
      return counted != null || ignoredLogin.isEmpty()
          ? ""
          : " (the success from %s counts only if the rule names that account, because it contributed to the review)"
              .formatted(ignoredLogin);
    }
  }
}
