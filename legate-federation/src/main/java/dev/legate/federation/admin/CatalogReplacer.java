package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.CreationTimes;
import dev.legate.federation.proto.SavedSetting;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Ends the catalog's two histories in favor of the primary's. A replica freezes its copy and saves
 * its own settings. Its next recovery replaces the copy, and writes the settings again.
 */
final class CatalogReplacer {
  private static final SiteMethod<CreationTimes, CreationTimes> GET_CREATION_TIMES =
      new SiteMethod<>("GetCreationTimes", CreationTimes.parser(), CreationTimes.parser());

  /** Takes the version of the replica's discarded catalog. */
  private static final SiteMethod<Int64Value, Empty> RESUME =
      new SiteMethod<>("ResumeCatalog", Int64Value.parser(), Empty.parser());

  private static final String FROZEN_VECTOR_KEY = "federation/frozen-catalog";
  private static final String SAVED_SETTING_PREFIX = "federation/saved-setting/";
  private static final int BATCH_SIZE = 100;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final LocalSite site;
  private final SiteLog cluster;
  private final SiteTransport transport;
  private final DigestExchange digests;
  private final HistoryReplacer histories;

  CatalogReplacer(
      LocalSite site,
      SiteLog cluster,
      SiteTransport transport,
      DigestExchange digests,
      HistoryReplacer histories) {
    this.site = site;
    this.cluster = cluster;
    this.transport = transport;
    this.digests = digests;
    this.histories = histories;
    transport.register(
        GET_CREATION_TIMES,
        SiteTransport.Callers.PEERS,
        (peer, _, ids) -> getCreationTimes(peer, ids));
    transport.register(
        RESUME, SiteTransport.Callers.PEERS, (_, _, version) -> resumeCatalog(version.getValue()));
  }

  /**
   * Makes this replica's next recovery replace its catalog.
   *
   * @param discardedNames must be the full names of exactly the projects that the primary lacks
   */
  void prepareReplacement(List<String> discardedNames) {
    site.requireWritable();
    if (site.topology().isPrimary()) {
      throw new RefusedException(
          Code.INVALID,
          "use the primary's catalog at each replica that has another, not at the primary");
    }
    if (compareWithPrimary(CATALOG_ID).getStreamFault().isEmpty()) {
      throw new RefusedException(
          Code.CONFLICT, "the catalog is not stopped here or at the primary");
    }
    List<Project> lostProjects = listProjectsUnknownToPrimary();
    Set<String> lostNames =
        new TreeSet<>(Lists.transform(lostProjects, CatalogNames::formatFullName));
    if (!lostNames.equals(Set.copyOf(discardedNames))) {
      throw new RefusedException(
          Code.CONFLICT,
          "the projects that the primary's catalog lacks are %s; export each of them here, and name exactly these with --discard-project (discardProjects)"
              .formatted(lostNames));
    }
    freezeHistory(CATALOG_ID);
    for (Project project : lostProjects) {
      freezeHistory(project.getId());
      histories.markForDiscard(
          project.getId(), compareWithPrimary(project.getId()).local().getApplied());
    }
    ProjectView catalog = cluster.syncCatalog();
    VersionVector frozen = catalog.log().getApplied();
    for (List<SiteSetting> batch :
        Lists.partition(new SiteSettings(catalog).listOwnRows(), BATCH_SIZE)) {
      site.writeLocal(
          CATALOG_ID, batch.stream().map(this::planSave).toArray(LocalMutation.Builder[]::new));
    }
    site.writeLocal(CATALOG_ID, LocalEntries.putMessage(FROZEN_VECTOR_KEY, frozen));
  }

  /** Runs in a recovery that has fenced the old incarnation. It can be repeated after a failure. */
  void replaceIfPrepared() {
    Optional<ByteString> stored = cluster.syncCatalog().local().find(FROZEN_VECTOR_KEY);
    if (stored.isEmpty()) {
      return;
    }
    VersionVector frozen = Messages.parse(VersionVector.parser(), stored.get());
    histories.discardHistory(CATALOG_ID, frozen);
    while (!requestCatalog(VersionVectors.getSequence(frozen, site.topology().getPrimary()))) {
      Blocking.sleep(POLL_INTERVAL);
    }
    cluster
        .syncCatalog()
        .local()
        .list(SAVED_SETTING_PREFIX)
        .forEach((key, value) -> {
          restoreSetting(Messages.parse(SavedSetting.parser(), value));
          site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(key).toBuilder());
        });
    site.writeLocal(CATALOG_ID, LocalEntries.deleteKey(FROZEN_VECTOR_KEY).toBuilder());
  }

  /**
   * Returns whether this site has the primary's catalog. Each call resumes that catalog, because
   * another replica with a second history can stop it again.
   */
  private boolean requestCatalog(long discardedVersion) {
    String primary = site.topology().getPrimary();
    transport.openRoute(primary, CATALOG_ID).send(RESUME, Int64Value.of(discardedVersion));
    DigestPair pair =
        digests
            .exchange(
                primary,
                List.of(CATALOG_ID),
                Handshake.requestRewind(site.getIncarnation(site.name())))
            .getFirst();
    return !pair.local().getSnapshotIncomplete()
        && VersionVectors.covers(pair.local().getApplied(), pair.remote().getApplied());
  }

  /**
   * Also advances the catalog beyond {@code discardedVersion}, because the primary applies a
   * replica's record only once it has the catalog version that authorized the record.
   */
  private Empty resumeCatalog(long discardedVersion) {
    site.requireWritable();
    requireAccepted(cluster.submit(site.newCommand(CATALOG_ID).setClearStreamFault(true).build()));
    Command increment =
        site.newCommand(CATALOG_ID)
            .setWriteSetting(LocalEntries.deleteKey("catalog_history/" + CATALOG_ID))
            .build();
    while (true) {
      long missingCount =
          discardedVersion + 1 - new CatalogView(cluster.syncCatalog()).getVersion();
      if (missingCount <= 0) {
        return Empty.getDefaultInstance();
      }
      cluster
          .submitAll(Collections.nCopies((int) Math.min(missingCount, BATCH_SIZE), increment))
          .forEach(RefusedException::requireAccepted);
    }
  }

  private List<Project> listProjectsUnknownToPrimary() {
    List<Project> projects =
        new CatalogView(cluster.syncCatalog())
            .streamProjectsById(CATALOG_ID)
            .filter(project -> !project.getPurged())
            .toList();
    List<Project> unknown = new ArrayList<>();
    for (List<Project> page : Lists.partition(projects, 10 * DigestExchange.PROJECTS_PER_PAGE)) {
      CreationTimes.Builder ids = CreationTimes.newBuilder();
      page.forEach(project -> ids.putMillisById(project.getId(), 0));
      CreationTimes times =
          transport
              .openRoute(site.topology().getPrimary(), CATALOG_ID)
              .send(GET_CREATION_TIMES, ids.build());
      page.stream()
          .filter(project ->
              times.getMillisByIdOrThrow(project.getId()) != project.getCreatedAtMillis())
          .forEach(unknown::add);
    }
    return unknown;
  }

  private CreationTimes getCreationTimes(String peer, CreationTimes ids) {
    // Resuming the catalog would remove the evidence for a recovery that has yet to start.
    SiteRecovery.requireRollbackAnnounced(cluster.syncCatalog(), peer);
    site.requireWritable();
    CreationTimes.Builder times = CreationTimes.newBuilder();
    ids.getMillisByIdMap().keySet().forEach(id -> times.putMillisById(id, getCreationMillis(id)));
    return times.build();
  }

  private long getCreationMillis(long entityId) {
    CatalogView catalog = site.catalog();
    return catalog
        .findProject(entityId)
        .map(Project::getCreatedAtMillis)
        .or(() -> catalog.findAccount(entityId).map(Account::getCreatedAtMillis))
        .orElse(0L);
  }

  private LocalMutation.Builder planSave(SiteSetting setting) {
    return LocalEntries.putMessage(
        SAVED_SETTING_PREFIX + setting.getKey(),
        SavedSetting.newBuilder()
            .setSetting(setting)
            .setEntityCreatedAtMillis(getCreationMillis(SiteSettings.getEntityId(setting)))
            .build());
  }

  /** Removes the setting instead if its ID now names another entity. */
  private void restoreSetting(SavedSetting saved) {
    SiteSetting setting = saved.getSetting();
    ByteString value =
        getCreationMillis(SiteSettings.getEntityId(setting)) == saved.getEntityCreatedAtMillis()
            ? setting.getValue()
            : ByteString.EMPTY;
    if (!new SiteSettings(cluster.syncCatalog())
        .find(setting.getKey())
        .orElse(ByteString.EMPTY)
        .equals(value)) {
      requireAccepted(
          cluster.submit(
              site.newCommand(CATALOG_ID)
                  .setWriteSetting(LocalEntries.putValue(setting.getKey(), value))
                  .build()));
    }
  }

  private void freezeHistory(long projectId) {
    requireAccepted(cluster.submit(site.newCommand(projectId).setFreezeHistory(true).build()));
  }

  private DigestPair compareWithPrimary(long projectId) {
    return digests.compare(site.topology().getPrimary(), List.of(projectId), false).getFirst();
  }
}
