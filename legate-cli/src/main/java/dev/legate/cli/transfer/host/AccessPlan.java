package dev.legate.cli.transfer.host;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefNames;
import dev.legate.server.transfer.SourceReview.User;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The access to one repository at the old host, as far as Legate can express it. */
public final class AccessPlan {
  /** Legate's permissions, in ascending order. */
  public enum Role {
    READ,
    WRITE,
    ADMIN
  }

  /**
   * A team or group.
   *
   * @param id identifies it at the old host, where two names can have one slug
   */
  public record Group(String id, String name, List<User> members) {}

  /** Some groups and users. */
  public record Principals(Set<Group> groups, Set<User> users) {
    public static Principals create() {
      return new Principals(new LinkedHashSet<>(), new LinkedHashSet<>());
    }

    /** Returns the groups that both have, and the other users whom both include. */
    private Principals intersect(Principals other) {
      Principals common = create();
      groups.stream().filter(other.groups::contains).forEach(common.groups::add);
      Set<User> commonUsers = listUsers();
      commonUsers.retainAll(other.listUsers());
      commonUsers.removeAll(common.listUsers());
      common.users.addAll(commonUsers);
      return common;
    }

    private Set<User> listUsers() {
      Set<User> all = new LinkedHashSet<>(users);
      groups.forEach(group -> all.addAll(group.members()));
      return all;
    }
  }

  /**
   * The protection of one pattern. A new rule only forbids direct pushes, rewrites and deletions.
   * Each call adds a condition, and none lifts an earlier one.
   */
  public static final class Rule {
    /** Options of {@code PUT /branches/PATTERN/protection} that are true. */
    private final SortedSet<String> flags = new TreeSet<>();

    /** By context, who may report it; empty for everybody. */
    private final SortedMap<String, Optional<Principals>> statuses = new TreeMap<>();

    private int approvalCount;
    private Optional<Principals> mergers = Optional.empty();

    /** {@code flag} is the name of an option in GitHub's API. */
    public void enableIf(boolean condition, String flag) {
      if (condition) {
        flags.add(flag);
      }
    }

    public void requireApprovals(int count) {
      approvalCount = Math.max(approvalCount, count);
    }

    public void requireStatus(String context, Optional<Principals> reporters) {
      statuses.merge(context, reporters, Rule::intersectPrincipals);
    }

    public void restrictMergers(Principals principals) {
      mergers = intersectPrincipals(mergers, Optional.of(principals));
    }

    /** An empty value stands for everybody. */
    private static Optional<Principals> intersectPrincipals(
        Optional<Principals> first, Optional<Principals> second) {
      return first.map(known -> second.map(known::intersect).orElse(known)).or(() -> second);
    }

    public boolean isEnabled(String flag) {
      return flags.contains(flag);
    }

    public SortedMap<String, Optional<Principals>> getStatuses() {
      return statuses;
    }

    public int getApprovalCount() {
      return approvalCount;
    }

    public Optional<Principals> getMergers() {
      return mergers;
    }

    /**
     * Returns the strictest rule that adds nothing to any of {@code rules}, which has one or more.
     */
    private static Rule intersect(List<Rule> rules) {
      Rule common = new Rule();
      common.flags.addAll(rules.getFirst().flags);
      common.statuses.putAll(rules.getFirst().statuses);
      common.approvalCount = rules.getFirst().approvalCount;
      Principals mergers = Principals.create();
      for (Rule rule : rules) {
        common.flags.retainAll(rule.flags);
        common.statuses.entrySet().retainAll(rule.statuses.entrySet());
        common.approvalCount = Math.min(common.approvalCount, rule.approvalCount);
        rule.mergers.map(Principals::groups).ifPresent(mergers.groups()::addAll);
        rule.mergers.map(Principals::users).ifPresent(mergers.users()::addAll);
      }
      common.mergers =
          Optional.of(mergers)
              .filter(_ -> rules.stream().allMatch(rule -> rule.mergers.isPresent()));
      return common;
    }
  }

  /** Leaves some of a project's 200 rules to its administrators. */
  private static final int MAX_RULE_COUNT = 180;

  /**
   * A release's branch, such as {@code stable-3.1} or {@code release/7}. Group 1 precedes the
   * number.
   */
  private static final Pattern VERSIONED_NAME =
      Pattern.compile("(\\D+(?=\\d+\\.[\\dx])|(?:stable|releases?)[-_/](?=\\d)).*");

  private final Map<Group, Role> rolesByGroup = new LinkedHashMap<>();
  private final Map<User, Role> rolesByUser = new LinkedHashMap<>();
  private final NavigableMap<String, Rule> rulesByPattern = new TreeMap<>();
  private final Set<String> gaps = new LinkedHashSet<>();
  private final Set<String> readParts = new TreeSet<>();
  private final Set<String> deniedParts = new TreeSet<>();
  private boolean readableByAll;

  public void addGrants(Principals principals, Role role) {
    principals.groups().forEach(group -> rolesByGroup.merge(group, role, Comparators::max));
    principals.users().forEach(user -> rolesByUser.merge(user, role, Comparators::max));
  }

  public void setReadableByAll(boolean value) {
    readableByAll = value;
  }

  /** Returns the rule of {@code pattern}, which is protected from now on. */
  @CanIgnoreReturnValue
  public Rule protectPattern(String pattern) {
    return rulesByPattern.computeIfAbsent(pattern, _ -> new Rule());
  }

  /**
   * Covers the later versions of each series of {@code branches} whose members are all protected.
   */
  public void protectLaterVersions(List<String> branches) {
    branches.stream()
        .map(VERSIONED_NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> name.group(1) + "[0-9]**")
        .distinct()
        .forEach(pattern -> protectLaterBranches(pattern, branches, Optional.empty()));
  }

  /**
   * Protects {@code pattern} with what {@code laterRule} and the rules of the matching {@code
   * branches} have in common. Does nothing if one of those branches has no rule of its own.
   */
  public void protectLaterBranches(
      String pattern, List<String> branches, Optional<Rule> laterRule) {
    BranchPattern matcher = new BranchPattern(pattern);
    List<String> members =
        branches.stream().filter(name -> matcher.matches(RefNames.BRANCH_PREFIX + name)).toList();
    if (members.stream().allMatch(rulesByPattern::containsKey)
        && rulesByPattern.size() < MAX_RULE_COUNT) {
      rulesByPattern.putIfAbsent(
          pattern,
          Rule.intersect(
              Stream.concat(members.stream().map(rulesByPattern::get), laterRule.stream())
                  .toList()));
    }
  }

  /** Reports a rule of the old host that has no equivalent, or could not be read. */
  public void addGap(String description) {
    gaps.add(description);
  }

  /** {@code part} names some settings of the old host, in the same way in every import. */
  public void recordRead(String part, boolean succeeded) {
    (succeeded ? readParts : deniedParts).add(part);
  }

  public Set<String> getReadParts() {
    return readParts;
  }

  public Set<String> getDeniedParts() {
    return deniedParts;
  }

  public Map<Group, Role> getRolesByGroup() {
    return rolesByGroup;
  }

  public Map<User, Role> getRolesByUser() {
    return rolesByUser;
  }

  public SortedMap<String, Rule> getRulesByPattern() {
    return rulesByPattern;
  }

  public Set<String> getGaps() {
    return gaps;
  }

  public boolean isReadableByAll() {
    return readableByAll;
  }
}
