package dev.legate.server.review;

import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.codeowners.CodeOwners;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.ruleset.RuleCheck;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.PersonIdent;

/** Looks up the users of reviews, and their current permissions, in the site's catalog. */
public final class ReviewUsers {
  private static final int MAX_MENTION_COUNT = 100;

  private final Catalog catalog;
  private final Authorizer authorizer;

  public ReviewUsers(Catalog catalog, Authorizer authorizer) {
    this.catalog = catalog;
    this.authorizer = authorizer;
  }

  /** Returns the user with this login or email address, or refuses unless they can read. */
  public ReviewUser requireReader(Project project, String name) {
    return catalog
        .findInInstallation(view -> findReader(view, project, name))
        .orElseThrow(() ->
            new RefusedException(
                Code.INVALID, "%s is not a user who can read this project".formatted(name)));
  }

  /** Returns the user with this login, who may have lost access since. */
  public ReviewUser requireUser(String login) {
    // A review's record can arrive before the catalog's record of a new account.
    return toReviewUser(
        catalog
            .findInInstallation(view -> view.findUser(login))
            .orElseGet(() -> catalog.view().requireUser(login)));
  }

  /** Returns the readers of {@code project} in the team {@code slug} of its organization. */
  public List<ReviewUser> listTeamReaders(Project project, String slug) {
    CatalogView view = catalog.view();
    return view.streamMembers(
            project.getOwnerId(), view.requireTeam(project.getOwnerId(), slug).getId())
        .map(membership -> view.requireAccount(membership.getUserId()))
        .filter(user -> hasPermission(project, user, Permission.READ))
        .map(ReviewUsers::toReviewUser)
        .toList();
  }

  /** Returns the readers of {@code project} whom the Markdown {@code bodies} mention. */
  List<ReviewUser> listMentioned(Project project, Stream<String> bodies) {
    return bodies
        .flatMap(body -> CommentMarkup.listMentions(body).stream())
        .distinct()
        .limit(MAX_MENTION_COUNT)
        .flatMap(login -> findReader(catalog.view(), project, login).stream())
        .toList();
  }

  public boolean hasPermission(Project project, long userId, Permission permission) {
    return catalog
        .view()
        .findAccount(userId)
        .filter(user -> hasPermission(project, user, permission))
        .isPresent();
  }

  /** Returns the logins of the review's contributors, also those before and after a rename. */
  public Set<String> listContributorLogins(ReviewSnapshot snapshot, Review review)
      throws IOException {
    return catalog
        .view()
        .expandLogins(
            snapshot.getFacts(review, review.getCurrentRevision()).getContributorLoginsList());
  }

  /** Returns the present and former logins of {@code user}. */
  public Set<String> listLogins(ReviewUser user) {
    return catalog.view().expandLogins(List.of(user.getLogin()));
  }

  /** Returns the check of the rulesets that bind {@code actor} in a project. */
  public RuleCheck createRuleCheck(long projectId, Actor actor) {
    CatalogView view = catalog.view();
    return new RuleCheck(view, view.requireProject(projectId), actor);
  }

  /** An administrator is exempt only with a credential whose scopes confer that role. */
  public boolean mayMerge(Project project, ProtectionRule rule, Actor actor) {
    long userId = actor.getUserId();
    // A request to merge when ready of format 4 has no authorization.
    boolean actsAsAdmin =
        actor.getAuthorization().getProjectId() == 0
            || actor.getAuthorization().getRole() == Grant.Role.ADMIN;
    return allowsMerger(catalog.view(), project, rule, userId)
        || (actsAsAdmin && hasPermission(project, userId, Permission.ADMIN));
  }

  /** Returns whether {@code rule} lets a user or a team merge, apart from administrators. */
  public static boolean allowsMerger(
      CatalogView catalog, Project project, ProtectionRule rule, long mergerId) {
    return !rule.getRestrictMergers()
        || rule.getMergerIdsList().contains(mergerId)
        || catalog.listMemberships(mergerId, project.getOwnerId()).stream()
            .anyMatch(member -> rule.getMergerIdsList().contains(member.getTeamId()));
  }

  /**
   * Returns whether {@code owner}, as written in CODEOWNERS, names the user or one of their teams.
   */
  public boolean matchesCodeOwner(Project project, String owner, ReviewUser user) {
    if (owner.equals(CodeOwners.ADMINISTRATOR)) {
      return hasPermission(project, user.getId(), Permission.ADMIN);
    }
    CatalogView view = catalog.view();
    if (!owner.startsWith("@")) {
      return view.findUserByEmail(owner)
          .filter(account -> account.getId() == user.getId())
          .isPresent();
    }
    int slash = owner.indexOf('/');
    if (slash < 0) {
      return listLogins(user).stream().anyMatch(owner.substring(1)::equalsIgnoreCase);
    }
    return view.findAccount(owner.substring(1, slash))
        .flatMap(organization -> view.findTeam(organization.getId(), owner.substring(slash + 1)))
        .filter(team -> view.isTeamMember(team, user.getId()))
        .isPresent();
  }

  /** Returns the identity, at the current time, for a commit that the server makes for a user. */
  public PersonIdent createIdentity(long userId) {
    Account user = catalog.view().requireAccount(userId);
    return new PersonIdent(
        user.getDisplayName().isBlank() ? user.getLogin() : user.getDisplayName(),
        user.getEmail().isBlank() ? user.getLogin() + "@users.noreply.invalid" : user.getEmail(),
        Instant.now(),
        ZoneOffset.UTC);
  }

  private Optional<ReviewUser> findReader(CatalogView view, Project project, String name) {
    String bareName = name.startsWith("@") ? name.substring(1) : name;
    return (bareName.contains("@") ? view.findUserByEmail(bareName) : view.findUser(bareName))
        .filter(user -> hasPermission(project, user, Permission.READ))
        .map(ReviewUsers::toReviewUser);
  }

  private boolean hasPermission(Project project, Account user, Permission permission) {
    return !user.getSuspended() && authorizer.getPermission(user, project).includes(permission);
  }

  private static ReviewUser toReviewUser(Account user) {
    return ReviewUser.newBuilder().setId(user.getId()).setLogin(user.getLogin()).build();
  }
}
