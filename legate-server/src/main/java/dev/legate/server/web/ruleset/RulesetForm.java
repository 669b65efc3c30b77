package dev.legate.server.web.ruleset;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.BypassActor;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.proto.RulesetConditions;
import dev.legate.core.proto.RulesetDefinition;
import dev.legate.core.proto.RulesetDefinition.Enforcement;
import dev.legate.core.proto.RulesetDefinition.Target;
import dev.legate.server.http.HttpError;
import dev.legate.server.ruleset.BypassActors;
import dev.legate.server.web.page.Form;
import java.util.List;
import java.util.Optional;

/** Converts a ruleset's name, conditions and bypass actors to and from the fields of its form. */
public record RulesetForm(CatalogView catalog, Ruleset ruleset) {
  private static final ImmutableMap<String, BypassActor> BYPASS_KEYWORDS =
      ImmutableMap.of(
          "owners", BypassActor.newBuilder().setActorType(BypassActors.OWNER).build(),
          "admins", createActor(BypassActors.ROLE, BypassActors.ADMIN_ROLE_ID),
          "writers", createActor(BypassActors.ROLE, BypassActors.WRITE_ROLE_ID),
          "deploy-keys", BypassActor.newBuilder().setActorType(BypassActors.DEPLOY_KEY).build());
  private static final String TEAM_PREFIX = "team:";
  private static final String USER_PREFIX = "user:";

  /** Omits a team that has been deleted. */
  public String formatBypassActors() {
    return ruleset.getDefinition().getBypassActorsList().stream()
        .flatMap(actor -> formatActor(actor).stream())
        .collect(joining("\n"));
  }

  /** A ruleset that selects its projects by ID keeps that condition, which the form lacks. */
  RulesetDefinition readDefinition(Form form) {
    RulesetDefinition.Builder definition =
        RulesetDefinition.newBuilder()
            .setName(form.getTrimmed("name"))
            .setTarget(form.getChoice("target", List.of(Target.BRANCH, Target.TAG, Target.PUSH)))
            .setEnforcement(
                form.getChoice("enforcement", List.of(Enforcement.ACTIVE, Enforcement.DISABLED)))
            .addAllRules(RuleInputs.readRules(form, ruleset.getDefinition()));
    form.getLines("bypass").stream().map(this::parseActor).forEach(definition::addBypassActors);
    RulesetConditions stored = ruleset.getDefinition().getConditions();
    RulesetConditions.Builder conditions = definition.getConditionsBuilder();
    if (stored.hasRepositoryId()) {
      conditions.setRepositoryId(stored.getRepositoryId());
    } else {
      conditions
          .getRepositoryNameBuilder()
          .addAllInclude(form.getLines("projects"))
          .addAllExclude(form.getLines("excluded_projects"))
          .setProtected(form.has("protect_names"));
    }
    if (definition.getTarget() != Target.PUSH) {
      conditions
          .getRefNameBuilder()
          .addAllInclude(form.getLines("refs"))
          .addAllExclude(form.getLines("excluded_refs"));
    }
    return definition.build();
  }

  private Optional<String> formatActor(BypassActor actor) {
    long id = actor.getActorId();
    return switch (actor.getActorType()) {
      case BypassActors.TEAM -> catalog.findTeam(id).map(team -> TEAM_PREFIX + team.getSlug());
      case BypassActors.USER -> catalog.findAccount(id).map(user -> USER_PREFIX + user.getLogin());
      case BypassActors.ROLE ->
          Optional.of(id == BypassActors.ADMIN_ROLE_ID ? "admins" : "writers");
      default ->
          Optional.of(actor.getActorType().equals(BypassActors.OWNER) ? "owners" : "deploy-keys");
    };
  }

  private BypassActor parseActor(String line) {
    if (line.startsWith(TEAM_PREFIX)) {
      String slug = line.substring(TEAM_PREFIX.length()).strip();
      return createActor(
          BypassActors.TEAM, catalog.requireTeam(ruleset.getOrganizationId(), slug).getId());
    }
    if (line.startsWith(USER_PREFIX)) {
      String login = line.substring(USER_PREFIX.length()).strip();
      return createActor(BypassActors.USER, catalog.requireUser(login).getId());
    }
    BypassActor actor = BYPASS_KEYWORDS.get(Ascii.toLowerCase(line));
    if (actor == null) {
      throw HttpError.invalid(
          "the bypass entry \"%s\" is not team:SLUG, user:LOGIN or one of %s"
              .formatted(line, BYPASS_KEYWORDS.keySet()));
    }
    return actor;
  }

  private static BypassActor createActor(String type, long id) {
    return BypassActor.newBuilder().setActorType(type).setActorId(id).build();
  }
}
