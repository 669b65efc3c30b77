package dev.legate.cli.transfer.gerrit;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.cli.CommandException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.Config;

/**
 * Evaluates the access sections of a project and its ancestors for groups, as Gerrit does for
 * users.
 */
final class AccessRules {
  /** Stands for both anonymous and registered users, because Legate has no anonymous access. */
  static final String EVERYONE = "global:Registered-Users";

  private static final Pattern RULE =
      Pattern.compile(
          "(?:(?<action>deny|block|batch|interactive) +)?(?<force>\\+force +)?"
              + "(?:[+-]?\\d{1,4}\\.\\.(?<max>[+-]?\\d{1,4}) +)?group +(?<group>.+)");

  private static final Pattern BRANCH_DIRECTORY = Pattern.compile("refs/heads/([^$*]+/)\\*");

  /** {@code max} is the highest value of a label, or 0. */
  record Rule(String uuid, String action, boolean force, int max) {}

  /** Concerns the members of {@code uuid} who are in none of the groups {@code exemptUuids}. */
  record Block(String uuid, Set<String> exemptUuids) {}

  /** The keys are permissions in lower case. */
  private record Section(String pattern, Set<String> exclusive, ListMultimap<String, Rule> rules) {}

  private final List<Section> sections = new ArrayList<>();
  private final Map<String, String> namesByUuid = new HashMap<>();

  /** {@code configs} has the project first, and All-Projects last. */
  AccessRules(List<ProjectConfig> configs) {
    for (ProjectConfig files : configs) {
      Config config = files.parse();
      Map<String, String> uuidsByName = files.parseUuidsByName();
      config
          .getSubsections("access")
          .forEach(pattern -> sections.add(parseSection(config, pattern, uuidsByName)));
    }
  }

  /** Returns the directory of each section for all branches in one, such as {@code release/}. */
  List<String> listBranchDirectories() {
    return sections.stream()
        .map(section -> BRANCH_DIRECTORY.matcher(section.pattern()))
        .filter(Matcher::matches)
        .map(pattern -> pattern.group(1))
        .distinct()
        .toList();
  }

  String getGroupName(String uuid) {
    return namesByUuid.getOrDefault(uuid, uuid);
  }

  /**
   * Returns the groups with a rule that allows {@code permission} on {@code ref} and passes {@code
   * filter}.
   */
  Set<String> listAllowed(String ref, String permission, Predicate<Rule> filter) {
    List<Section> matching = listSections(ref);
    Set<String> allowed = new TreeSet<>();
    Set<List<String>> overridden = new HashSet<>();
    for (Section section : matching) {
      for (Rule rule : section.rules().get(permission)) {
        // A rule hides those of ancestors for the same pattern and group.
        if (!rule.action().equals("block")
            && overridden.add(List.of(section.pattern(), rule.uuid()))
            && !rule.action().equals("deny")
            && filter.test(rule)) {
          allowed.add(rule.uuid());
        }
      }
      if (section.exclusive().contains(permission)) {
        break;
      }
    }
    matching.forEach(section -> applyBlocks(section.rules().get(permission), allowed, filter));
    return allowed;
  }

  Set<String> listAllowed(String ref, String permission) {
    return listAllowed(ref, permission, AccessRules::appliesWithoutForce);
  }

  static boolean appliesWithoutForce(Rule rule) {
    return !rule.action().equals("block") || !rule.force();
  }

  /** Returns the groups of which no member has {@code permission}, whatever other groups allow. */
  Set<String> listBlocked(String ref, String permission) {
    return listSections(ref).stream()
        .flatMap(section -> section.rules().get(permission).stream())
        .filter(rule -> rule.action().equals("block") && !rule.uuid().equals(EVERYONE))
        .map(Rule::uuid)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the blocks that pass {@code filter} and concern the members of one group. */
  List<Block> listBlocks(String ref, String permission, Predicate<Rule> filter) {
    List<Block> blocks = new ArrayList<>();
    for (Section section : listSections(ref)) {
      List<Rule> rules = section.rules().get(permission);
      Set<String> exempt = listExempt(rules, filter);
      rules.stream()
          .filter(rule -> rule.action().equals("block") && filter.test(rule))
          .map(Rule::uuid)
          .filter(uuid ->
              !uuid.equals(EVERYONE) && !exempt.contains(uuid) && !exempt.contains(EVERYONE))
          .forEach(uuid -> blocks.add(new Block(uuid, exempt)));
    }
    return blocks;
  }

  /** Only a rule in the same section overrides a block. */
  private static Set<String> listExempt(List<Rule> rules, Predicate<Rule> filter) {
    return rules.stream()
        .filter(rule -> rule.action().isEmpty() && filter.test(rule))
        .map(Rule::uuid)
        .collect(Collectors.toSet());
  }

  private static void applyBlocks(List<Rule> rules, Set<String> allowed, Predicate<Rule> filter) {
    Set<String> exempt = listExempt(rules, filter);
    for (Rule rule : rules) {
      if (rule.action().equals("block") && filter.test(rule) && !exempt.contains(EVERYONE)) {
        if (rule.uuid().equals(EVERYONE) && allowed.contains(EVERYONE)) {
          allowed.addAll(exempt);
        }
        allowed.removeIf(uuid ->
            (rule.uuid().equals(EVERYONE) || rule.uuid().equals(uuid)) && !exempt.contains(uuid));
      }
    }
  }

  /**
   * Returns the most specific pattern first, and for one pattern the project before its ancestors.
   */
  private List<Section> listSections(String ref) {
    return sections.stream()
        .filter(section -> matchesRef(section.pattern(), ref))
        .sorted(
            Comparator.comparing((Section section) -> !section.pattern().equals(ref))
                .thenComparingInt(section -> -countLiteralCharacters(section.pattern())))
        .toList();
  }

  private static int countLiteralCharacters(String pattern) {
    return pattern.replaceFirst("^\\^", "").replaceFirst("[*+?.(\\[{\\\\].*", "").length();
  }

  /** A pattern with {@code ${username}} gives one user a right, and no group. */
  static boolean matchesRef(String pattern, String ref) {
    if (pattern.contains("${")) {
      return false;
    }
    try {
      return pattern.startsWith("^")
          ? ref.matches(pattern)
          : pattern.endsWith("/*")
              ? ref.startsWith(pattern.substring(0, pattern.length() - 1))
              : ref.equals(pattern);
    } catch (PatternSyntaxException e) {
      throw new CommandException("project.config has the invalid pattern " + pattern, e);
    }
  }

  private Section parseSection(Config config, String pattern, Map<String, String> uuidsByName) {
    Set<String> exclusive = new HashSet<>();
    ListMultimap<String, Rule> rules = ArrayListMultimap.create();
    for (String permission : config.getNames("access", pattern)) {
      for (String value : config.getStringList("access", pattern, permission)) {
        String text = Strings.nullToEmpty(value);
        if (permission.equalsIgnoreCase("exclusiveGroupPermissions")) {
          Splitter.onPattern("[, \t]+").split(Ascii.toLowerCase(text)).forEach(exclusive::add);
        } else {
          rules.put(Ascii.toLowerCase(permission), parseRule(text, uuidsByName));
        }
      }
    }
    return new Section(pattern, exclusive, rules);
  }

  private Rule parseRule(String text, Map<String, String> uuidsByName) {
    Matcher rule = RULE.matcher(text.strip());
    if (!rule.matches()) {
      throw new CommandException("project.config has the invalid rule " + text);
    }
    String name = rule.group("group");
    String uuid =
        Set.of("Anonymous Users", "Registered Users").contains(name)
            ? EVERYONE
            : uuidsByName
                .getOrDefault(name, "name:" + name)
                .replace("global:Anonymous-Users", EVERYONE);
    namesByUuid.putIfAbsent(uuid, name);
    return new Rule(
        uuid,
        Strings.nullToEmpty(rule.group("action")),
        rule.group("force") != null,
        rule.group("max") == null ? 0 : Integer.parseInt(rule.group("max")));
  }
}
