package dev.legate.cli.transfer.gerrit;

import static dev.legate.cli.transfer.gerrit.AccessRules.EVERYONE;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.legate.cli.transfer.gerrit.AccessRules.Block;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.AccessPlan.Group;
import dev.legate.cli.transfer.host.AccessPlan.Principals;
import dev.legate.cli.transfer.host.AccessPlan.Role;
import dev.legate.cli.transfer.host.AccessPlan.Rule;
import dev.legate.core.ref.RefNames;
import dev.legate.server.transfer.SourceReview.User;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Translates the rights in one Gerrit project. Gerrit forbids what no rule allows, and Legate
 * allows a writer what no rule protects, so it evaluates the rights on each existing branch.
 */
final class GerritAccess {
  private static final String PROJECT_OWNERS = "global:Project-Owners";

  /** Gerrit's own refs, and those whose visibility follows from that of a branch. */
  private static final Pattern DERIVED_REF =
      Pattern.compile("refs/(?:(?:changes|tags|cache-automerge|users|meta)/.*|notes/review)");

  /** Leaves some of a project's 200 rules to its administrators. */
  private static final int MAX_BRANCH_RULE_COUNT = 150;

  /** Stands for the name of a branch that does not exist yet. */
  private static final String LATER_NAME = "later-branch";

  private final AccessPlan plan = new AccessPlan();
  private final Optional<GerritSite> site;
  private final GerritAccounts accounts;
  private final AccessRules rules;
  private final SubmitRules submitRules;
  private final Set<String> owners;

  /** "active", "read only" or "hidden". It is not inherited. */
  private final String state;

  /**
   * {@code configs} has the project first, and then those of its ancestors that {@code site} has.
   */
  GerritAccess(List<ProjectConfig> configs, Optional<GerritSite> site, GerritAccounts accounts) {
    this.site = site;
    this.accounts = accounts;
    this.rules = new AccessRules(configs);
    this.submitRules = new SubmitRules(configs, plan);
    this.owners = rules.listAllowed("refs/*", "owner");
    this.state =
        configs.stream()
            .limit(1)
            .flatMap(
                config -> Stream.ofNullable(config.parse().getString("project", null, "state")))
            .map(text -> Ascii.toLowerCase(text).replace('_', ' '))
            .findFirst()
            .orElse("active");
  }

  /** {@code branchRefs} must not be empty. Without {@code complete}, some rules are unknown. */
  AccessPlan translateRights(List<String> branchRefs, Set<String> allRefs, boolean complete) {
    plan.recordRead("access rules", complete);
    Set<String> writers = new TreeSet<>();
    for (String ref : branchRefs) {
      writers.addAll(listAllowed("refs/for/" + ref, "push"));
      writers.addAll(listAllowed(ref, "push"));
      writers.addAll(listSubmitters(ref));
      writers.addAll(listVoters(ref, "Code-Review", 2));
      submitRules
          .listRequiredLabels(ref)
          .forEach(label -> writers.addAll(listVoters(ref, label, 1)));
    }
    if (complete) {
      addGrants(
          Stream.concat(branchRefs.stream(), allRefs.stream())
              .filter(ref -> !DERIVED_REF.matcher(ref).matches())
              .distinct()
              .toList(),
          state.equals("active") ? writers : Set.of());
    } else {
      plan.addGap(
          "granted nothing, because inherited rules and groups are unknown; pass --gerrit-root, and read refs/meta/config");
    }
    writers.removeAll(owners);
    List<String> protectedRefs =
        branchRefs.stream().filter(ref -> !complete || !mayAllRewrite(ref, writers)).toList();
    boolean usesPatterns = protectedRefs.size() > MAX_BRANCH_RULE_COUNT;
    for (String ref : protectedRefs) {
      String branch = RefNames.shortenBranch(ref);
      String pattern = usesPatterns ? branch.replaceFirst("(?<=.[-/]).+", "**") : branch;
      fillRule(plan.protectPattern(pattern), ref, pattern, writers, complete);
    }
    protectLaterBranches(branchRefs, writers, complete);
    if (!complete || !mayAllRewrite(RefNames.TAG_PREFIX + "v1", writers)) {
      plan.protectPattern(RefNames.TAG_PREFIX + "**");
      Stream.of("create", "createtag", "pushtag")
          .forEach(right ->
              reportLostRight(
                  "tags", "create them", listAllowed(RefNames.TAG_PREFIX + "v1", right)));
    }
    return plan;
  }

  /** A project's readers see all of its refs and changes, so only a group that did gets a grant. */
  private void addGrants(List<String> refs, Set<String> writers) {
    Set<String> candidates = new TreeSet<>(Sets.union(writers, owners));
    List<Set<String>> readersByRef = new ArrayList<>();
    if (!state.equals("active")) {
      plan.addGap(
          "no equivalent of the state %s; only owners can %s, and you can archive the project"
              .formatted(state, state.equals("read only") ? "write" : "read"));
    }
    for (String ref : refs) {
      Set<String> blocked = rules.listBlocked(ref, "read");
      if (!blocked.isEmpty()) {
        plan.addGap(
            "granted nothing: no equivalent of blocking %s from reading %s"
                .formatted(formatNames(blocked), ref));
        return;
      }
      readersByRef.add(listAllowed(ref, "read"));
      candidates.addAll(readersByRef.getLast());
    }
    if (!state.equals("active") && !state.equals("read only")) {
      candidates.retainAll(owners);
    }
    for (String uuid : candidates) {
      if (!readersByRef.stream().allMatch(readers -> includesGroup(readers, uuid))) {
        if (!uuid.equals(EVERYONE)
            || readersByRef.stream().anyMatch(readers -> readers.contains(uuid))) {
          plan.addGap(
              "granted nothing to %s, which no rule lets read every ref"
                  .formatted(rules.getGroupName(uuid)));
        }
      } else if (uuid.equals(EVERYONE)) {
        plan.setReadableByAll(true);
        if (writers.contains(EVERYONE)) {
          plan.addGap("no equivalent of uploads by every registered user; grant the others write");
        }
      } else {
        plan.addGrants(
            resolveGroups(Set.of(uuid)),
            owners.contains(uuid)
                ? Role.ADMIN
                : includesGroup(writers, uuid) ? Role.WRITE : Role.READ);
      }
    }
  }

  private void protectLaterBranches(
      List<String> branchRefs, Set<String> writers, boolean complete) {
    for (String directory : rules.listBranchDirectories()) {
      String ref = RefNames.BRANCH_PREFIX + directory + LATER_NAME;
      if (!complete || !mayAllRewrite(ref, writers)) {
        Rule rule = new Rule();
        fillRule(rule, ref, directory + "**", writers, complete);
        plan.protectLaterBranches(
            directory + "**",
            Lists.transform(branchRefs, RefNames::shortenBranch),
            Optional.of(rule));
      }
    }
    if (!complete || !mayAllRewrite(RefNames.BRANCH_PREFIX + LATER_NAME, writers)) {
      plan.addGap(
          "no equivalent of protecting refs/heads/*: writers can create and rewrite a branch that no rule's pattern matches");
    }
  }

  private void fillRule(
      Rule rule, String ref, String pattern, Set<String> writers, boolean complete) {
    rule.requireApprovals(1);
    rule.enableIf(submitRules.requiresResolvedThreads(), "required_conversation_resolution");
    Set<String> requiredLabels = submitRules.listRequiredLabels(ref);
    for (String label : Sets.union(requiredLabels, submitRules.listBlockingLabels(ref))) {
      if (!requiredLabels.contains(label)) {
        plan.addGap(
            "no equivalent of the label %s, which only blocks; every merge requires a status with its name"
                .formatted(label));
      }
      rule.requireStatus(label, findHolders(ref, formatPermission(label), createVoteFilter(1)));
    }
    if (!complete) {
      return;
    }
    findHolders(ref, "submit", AccessRules::appliesWithoutForce).ifPresent(rule::restrictMergers);
    reportLostBlocks(
        "upload", rules.listBlocks("refs/for/" + ref, "push", AccessRules::appliesWithoutForce));
    reportLostBlocks(
        "approve", rules.listBlocks(ref, formatPermission("Code-Review"), createVoteFilter(2)));
    reportLostRight(pattern, "push directly", listAllowed(ref, "push"));
    Set<String> approvers = listVoters(ref, "Code-Review", 2);
    if (!writers.stream().allMatch(uuid -> includesGroup(approvers, uuid))) {
      plan.addGap(
          "no equivalent of limiting Code-Review+2 to %s: every writer's approval counts, but only submitters merge"
              .formatted(formatNames(approvers)));
    }
  }

  private boolean mayAllRewrite(String ref, Set<String> writers) {
    Set<String> pushers =
        expandOwners(
            rules.listAllowed(ref, "push", rule -> rule.force() || rule.action().equals("block")));
    return !writers.isEmpty()
        && rules.listBlocked(ref, "push").isEmpty()
        && writers.stream().allMatch(uuid -> includesGroup(pushers, uuid));
  }

  private void reportLostBlocks(String action, List<Block> blocks) {
    blocks.forEach(block ->
        plan.addGap(
            "no equivalent of blocking %s; its members can %s if they have write permission"
                .formatted(rules.getGroupName(block.uuid()), action)));
  }

  private void reportLostRight(String subject, String action, Set<String> uuids) {
    Set<String> others = Sets.difference(uuids, owners);
    if (!others.isEmpty()) {
      plan.addGap(
          "%s: no equivalent of letting %s %s; only administrators can"
              .formatted(subject, formatNames(others), action));
    }
  }

  private Set<String> listAllowed(String ref, String permission) {
    return expandOwners(rules.listAllowed(ref, permission));
  }

  private Set<String> listSubmitters(String ref) {
    return listAllowed(ref, "submit");
  }

  private Set<String> listVoters(String ref, String label, int value) {
    return expandOwners(rules.listAllowed(ref, formatPermission(label), createVoteFilter(value)));
  }

  private static String formatPermission(String label) {
    return "label-" + Ascii.toLowerCase(label);
  }

  private static Predicate<AccessRules.Rule> createVoteFilter(int value) {
    return rule -> rule.action().equals("block") ? rule.max() <= value : rule.max() >= value;
  }

  private Set<String> expandOwners(Set<String> uuids) {
    if (uuids.remove(PROJECT_OWNERS)) {
      uuids.addAll(owners);
    }
    return uuids;
  }

  private static boolean includesGroup(Set<String> uuids, String uuid) {
    return uuids.contains(uuid) || uuids.contains(EVERYONE);
  }

  /**
   * Returns who has {@code permission}, or empty for everybody. A group with a blocked member is
   * replaced by its other members.
   */
  private Optional<Principals> findHolders(
      String ref, String permission, Predicate<AccessRules.Rule> filter) {
    Set<String> uuids = expandOwners(rules.listAllowed(ref, permission, filter));
    List<Block> blocks = rules.listBlocks(ref, permission, filter);
    if (blocks.isEmpty()) {
      return uuids.contains(EVERYONE) ? Optional.empty() : Optional.of(resolveGroups(uuids));
    }
    boolean isKnown =
        !uuids.contains(EVERYONE)
            && blocks.stream().allMatch(block -> getMembers(block.uuid()).complete());
    plan.addGap(
        "no equivalent of blocking %s from %s; the rule names %s"
            .formatted(
                formatNames(blocks.stream().map(Block::uuid).collect(Collectors.toSet())),
                permission,
                isKnown ? "the other users" : "nobody, because the other users are unknown"));
    Principals holders = Principals.create();
    if (!isKnown) {
      return Optional.of(holders);
    }
    Set<String> blockedIds = new TreeSet<>();
    for (Block block : blocks) {
      Set<String> ids = new TreeSet<>(getMembers(block.uuid()).accountIds());
      block.exemptUuids().forEach(uuid -> ids.removeAll(getMembers(uuid).accountIds()));
      blockedIds.addAll(ids);
    }
    for (String uuid : uuids) {
      GerritSite.Members members = getMembers(uuid);
      if (members.complete() && Collections.disjoint(members.accountIds(), blockedIds)) {
        holders.groups().addAll(resolveGroups(Set.of(uuid)).groups());
      } else {
        Sets.difference(members.accountIds(), blockedIds)
            .forEach(id -> holders.users().add(accounts.getUser(id, "")));
      }
    }
    return Optional.of(holders);
  }

  private GerritSite.Members getMembers(String uuid) {
    return site.map(found -> found.getMembers(uuid))
        .orElse(new GerritSite.Members(Set.of(), /* complete= */ false));
  }

  private Principals resolveGroups(Set<String> uuids) {
    Principals principals = Principals.create();
    for (String uuid : uuids) {
      String name = rules.getGroupName(uuid);
      if (uuid.startsWith("global:")) {
        plan.addGap("no equivalent of the group " + name);
      } else if (uuid.startsWith("user:")) {
        principals.users().add(accounts.getUserByName(uuid.substring("user:".length())));
      } else {
        GerritSite.Members members = getMembers(uuid);
        plan.recordRead(
            "members of " + name, members.complete() || !members.accountIds().isEmpty());
        if (!members.complete()) {
          plan.addGap(
              "All-Users lacks some or all members of %s; add them to its team".formatted(name));
        }
        List<User> users =
            members.accountIds().stream().map(id -> accounts.getUser(id, "")).toList();
        principals.groups().add(new Group(uuid, name, users));
      }
    }
    return principals;
  }

  private String formatNames(Set<String> uuids) {
    return uuids.isEmpty()
        ? "nobody"
        : uuids.stream().map(rules::getGroupName).sorted().collect(Collectors.joining(", "));
  }
}
