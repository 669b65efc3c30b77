package dev.legate.cli.transfer.gerrit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import dev.legate.cli.CommandException;
import dev.legate.cli.transfer.gerrit.GerritAccounts.Profile;
import dev.legate.cli.transfer.host.GitProcess;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jgit.errors.ConfigInvalidException;
import org.eclipse.jgit.lib.Config;

/**
 * What a Gerrit installation keeps outside a project's repository: the accounts and groups in
 * All-Users, and the rules of parent projects. Thread-safe.
 */
public final class GerritSite {
  private static final String ALL_USERS = "All-Users";
  private static final Pattern ACCOUNT_REF = Pattern.compile("refs/users/\\d\\d/(\\d+)");

  private final GitProcess git;
  private final String root;
  private final Supplier<Map<String, Profile>> profiles = Suppliers.memoize(this::readProfiles);

  private final Map<String, Optional<ProjectConfig>> configsByProject = new ConcurrentHashMap<>();
  private final Map<String, Members> membersByUuid = new ConcurrentHashMap<>();

  /** {@code complete} is false if the group is or includes an external one, such as LDAP's. */
  record Members(Set<String> accountIds, boolean complete) {}

  /** {@code git} runs in an empty repository, and {@code root} is a URL or a directory. */
  GerritSite(GitProcess git, String root) {
    this.git = git;
    this.root = root;
  }

  Map<String, Profile> getProfiles() {
    return profiles.get();
  }

  /** Returns empty if the operator cannot read the project's configuration. */
  Optional<ProjectConfig> findConfig(String project) {
    return configsByProject.computeIfAbsent(
        project,
        _ -> {
          String prefix = "refs/projects/" + Hashing.sha256().hashString(project, UTF_8);
          fetchRefs(project, "+refs/meta/config*:" + prefix + "/config*");
          return ProjectConfig.read(git, prefix + "/config");
        });
  }

  /** Includes the members of subgroups. */
  Members getMembers(String uuid) {
    return membersByUuid.computeIfAbsent(uuid, this::readMembers);
  }

  private Members readMembers(String rootUuid) {
    var _ = profiles.get();
    Set<String> accountIds = new TreeSet<>();
    Set<String> seenUuids = new HashSet<>(Set.of(rootUuid));
    Deque<String> pendingUuids = new ArrayDeque<>(seenUuids);
    boolean complete = true;
    while (!pendingUuids.isEmpty()) {
      String uuid = pendingUuids.remove();
      String ref =
          uuid.matches("\\p{XDigit}{40}") ? "refs/groups/%.2s/%<s".formatted(uuid) : "refs/none";
      Map<String, byte[]> files =
          git.readObjects(List.of(ref, ref + ":members", ref + ":subgroups"));
      Function<String, Stream<String>> streamLines =
          file ->
              new String(files.getOrDefault(ref + ":" + file, new byte[0]), UTF_8)
                  .lines()
                  .filter(line -> !line.isBlank());
      complete &= files.containsKey(ref);
      streamLines.apply("members").forEach(accountIds::add);
      streamLines.apply("subgroups").filter(seenUuids::add).forEach(pendingUuids::add);
    }
    return new Members(accountIds, complete);
  }

  /** Fetches neither the password hashes nor the draft comments that All-Users also has. */
  private Map<String, Profile> readProfiles() {
    fetchRefs(ALL_USERS, "+refs/users/*:refs/users/*", "+refs/groups/*:refs/groups/*");
    Map<String, String> idsByName = new HashMap<>();
    git.run("for-each-ref", "--format=%(refname)", "refs/users")
        .lines()
        .map(ACCOUNT_REF::matcher)
        .filter(Matcher::matches)
        .forEach(ref -> idsByName.put(ref.group() + ":account.config", ref.group(1)));
    Map<String, Profile> profilesById = new HashMap<>();
    git.readObjects(idsByName.keySet())
        .forEach((name, content) -> {
          Config config = parseConfig(ALL_USERS + " " + name, new String(content, UTF_8));
          profilesById.put(
              idsByName.get(name),
              new Profile(
                  Strings.nullToEmpty(config.getString("account", null, "fullName")),
                  Strings.nullToEmpty(config.getString("account", null, "preferredEmail"))));
        });
    return profilesById;
  }

  static Config parseConfig(String description, String text) {
    try {
      Config config = new Config();
      config.fromText(text);
      return config;
    } catch (ConfigInvalidException e) {
      throw new CommandException("%s is invalid: %s".formatted(description, e.getMessage()), e);
    }
  }

  private synchronized void fetchRefs(String project, String... refspecs) {
    String[] arguments = {
      "fetch", "--quiet", "--no-tags", "--prune", "--", root + "/" + project + ".git"
    };
    git.runRemote(ObjectArrays.concat(arguments, refspecs, String.class));
  }
}
