package dev.legate.server.webhook;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.server.auth.Catalog;
import dev.legate.server.webhook.proto.Webhook;
import java.net.URI;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The site's hooks. They are stored with the catalog, so every node has all of them. */
public final class HookStore {
  private static final String KEY_PREFIX = "webhook/";
  private static final String COUNTER_KEY = SiteSettings.HOOK_COUNTER_KEY;
  private static final int COUNTER_BITS = 16;
  private static final int MAX_INSERT_ATTEMPTS = 50;

  private final SiteCluster cluster;
  private final Catalog catalog;

  HookStore(SiteCluster cluster, Catalog catalog) {
    this.cluster = cluster;
    this.catalog = catalog;
  }

  /** Returns the hooks of a project or an organization, with all acknowledged changes. */
  List<Webhook> listHooks(long targetId) {
    return readHooks(catalog.syncSettings(), KEY_PREFIX + targetId + "/");
  }

  /** Returns the active hooks that observe {@code project}, from this node's copy. */
  List<Webhook> listObservers(Project project) {
    return listObservers(catalog.settings(), project).stream()
        .filter(hook -> HookEditors.findRevokedEditor(hook, catalog.view()).isEmpty())
        .toList();
  }

  /** Returns the active hooks of all targets, from this node's copy. */
  List<Webhook> listActiveHooks() {
    return listAllHooks().stream().filter(Webhook::getActive).toList();
  }

  List<Webhook> listAllHooks() {
    return readHooks(catalog.settings(), KEY_PREFIX);
  }

  /** Never waits for another node, so the thread that applies records can call it. */
  boolean mayHaveObservers(long projectId) {
    ProjectView copy = cluster.staleCatalog();
    return new CatalogView(copy)
        .findProject(projectId)
        .map(project -> !listObservers(new SiteSettings(copy), project).isEmpty())
        .orElse(true);
  }

  /** Returns the host and the ID of each active hook that {@code site} delivers. */
  public static List<String> describeHooksOf(SiteSettings settings, String site) {
    return settings.listRowsOfAllSites().stream()
        .filter(row -> row.getSite().equals(site) && row.getKey().startsWith(KEY_PREFIX))
        .map(row -> Messages.parse(Webhook.parser(), row.getValue()))
        .filter(Webhook::getActive)
        .map(hook -> "%s (ID %d)".formatted(URI.create(hook.getUrl()).getHost(), hook.getId()))
        .toList();
  }

  private static List<Webhook> listObservers(SiteSettings settings, Project project) {
    return Stream.of(project.getId(), project.getOwnerId())
        .flatMap(targetId -> readHooks(settings, KEY_PREFIX + targetId + "/").stream())
        .filter(Webhook::getActive)
        .toList();
  }

  Stream<Project> streamObservedProjects() {
    CatalogView view = catalog.syncView();
    return readHooks(catalog.settings(), KEY_PREFIX).stream()
        .map(Webhook::getTargetId)
        .distinct()
        .flatMap(id -> streamProjects(view, id));
  }

  /** Streams the projects of the organization {@code targetId}, or the project with that ID. */
  static Stream<Project> streamProjects(CatalogView view, long targetId) {
    return view.findAccount(targetId)
        .map(owner -> view.streamProjects(owner.getLogin()))
        .orElseGet(() -> view.findProject(targetId).stream());
  }

  /** Returns whether {@code hook} is active, with all acknowledged changes. */
  boolean isActive(Webhook hook) {
    return listHooks(hook.getTargetId()).stream()
        .anyMatch(current -> current.getId() == hook.getId() && current.getActive());
  }

  SiteState getSite() {
    return cluster.syncCatalog().findSite(cluster.site()).orElseThrow();
  }

  /** Returns an ID of 31 bits that no other site or incarnation can issue. */
  int allocateId(SiteState site) {
    int idPrefix = UniqueIds.computePrefix(site) << COUNTER_BITS;
    for (int attempt = 1; ; attempt++) {
      long counter = LocalEntries.readCounter(catalog.syncLocal(), COUNTER_KEY);
      if (counter + 1 >= 1 << (COUNTER_BITS + UniqueIds.countExtraCounterBits(site))) {
        throw new RefusedException(Code.INVALID, "this site has used all of its webhook IDs");
      }
      try {
        catalog.writeLocal(List.of(LocalEntries.replaceCounter(COUNTER_KEY, counter, counter + 1)));
        return idPrefix + (int) counter + 1;
      } catch (RefusedException e) {
        if (e.getCode() != Code.CONFLICT || attempt == MAX_INSERT_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  Optional<Webhook> findCreatedHook(long targetId, String requestId) {
    return listHooks(targetId).stream()
        .filter(hook -> hook.getCreationRequestId().equals(requestId))
        .findFirst();
  }

  void insertHook(Actor actor, Webhook hook) {
    replaceHook(actor, Webhook.getDefaultInstance(), hook, hook.getCreationRequestId());
  }

  void replaceHook(Actor actor, Webhook previous, Webhook hook, String requestId) {
    Webhook edited =
        actor.getUserId() == 0 ? hook : HookEditors.addEdit(hook, actor, cluster.syncCatalog());
    catalog.writeSetting(
        actor, putHook(edited).setExpectedValue(previous.toByteString()).build(), requestId);
  }

  void deleteHook(Actor actor, Webhook hook, String requestId) {
    catalog.writeSetting(actor, LocalEntries.deleteKey(formatKey(hook)), requestId);
  }

  private static LocalMutation.Builder putHook(Webhook hook) {
    return LocalEntries.putValue(formatKey(hook), hook.toByteString());
  }

  private static String formatKey(Webhook hook) {
    return KEY_PREFIX + hook.getTargetId() + "/" + HexFormat.of().toHexDigits(hook.getId());
  }

  private static List<Webhook> readHooks(SiteSettings settings, String prefix) {
    return settings.list(prefix).stream()
        .map(value -> Messages.parse(Webhook.parser(), value))
        .toList();
  }
}
