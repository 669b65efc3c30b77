package dev.legate.federation.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Revocation;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.proto.LostRevocation;
import dev.legate.federation.proto.LostRevocation.Kind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads from a replica's frozen catalog the revocations that a rolled-back primary has lost. */
final class LostRevocations {
  static final String SUSPENSION_PREFIX = "suspension/";
  static final String ID_PREFIX = "lost-";
  private static final String PURGE_PREFIX = "purge/";
  private static final String WEBHOOK_PREFIX = "webhook/";

  private final ProjectView view;
  private final CatalogView catalog;

  LostRevocations(ProjectView view) {
    this.view = view;
    this.catalog = new CatalogView(view);
  }

  /** Lists, in order, the revocations in the retained records after {@code commonVersion}. */
  List<LostRevocation> listRevocations(long commonVersion) {
    return mapRecordsAfter(view, commonVersion, logged -> describeRecord(logged, commonVersion));
  }

  /** Maps, in order, the primary's retained records after {@code version}. */
  static <T> List<T> mapRecordsAfter(
      ProjectView view, long version, Function<LoggedRecord, Stream<T>> mapper) {
    String primary = view.state().getPrimary();
    List<T> results = new ArrayList<>();
    // The stream index omits the records that arrived with a snapshot.
    view.log()
        .scanBackward(
            Long.MAX_VALUE,
            logged -> {
              boolean fromPrimary = logged.record().getOrigin().equals(primary);
              boolean later = fromPrimary && logged.record().getSequence() > version;
              if (later) {
                results.addAll(mapper.apply(logged).toList().reversed());
              }
              return later || !fromPrimary;
            });
    return results.reversed();
  }

  private Stream<LostRevocation> describeRecord(LoggedRecord logged, long commonVersion) {
    String hash = HexFormat.of().formatHex(logged.computeHead().getHash().toByteArray());
    long version = logged.record().getSequence();
    return Streams.mapWithIndex(
        logged.record().getChangesList().stream()
            .flatMap(change ->
                change.hasSetting()
                    ? describeSetting(change.getSetting())
                    : describeChange(change.getCatalog(), version)),
        (revocation, index) ->
            requireNonNull(revocation)
                .setId(ID_PREFIX + hash + "-" + index)
                .setCommonVersion(commonVersion)
                .build());
  }

  private Stream<LostRevocation.Builder> describeChange(CatalogChange change, long version) {
    return switch (change.getEntityCase()) {
      case TOKEN, SSH_KEY ->
          change.getRemoved()
              ? Stream.of(createRevocation(Kind.REMOVAL, change.toBuilder()))
              : Stream.empty();
      case TEAM ->
          change.getRemoved()
              ? Stream.of(
                  createRevocation(Kind.REMOVAL, change.toBuilder())
                      .putCreationMillis(
                          change.getTeam().getId(), change.getTeam().getCreatedAtMillis()))
              : Stream.empty();
      case ACCOUNT -> describeAccount(change.getAccount().getId(), version);
      case MEMBERSHIP -> describeMembership(change.getMembership(), version);
      case GRANT -> describeGrant(change.getGrant(), version);
      case PROJECT -> describeProject(change.getProject(), version);
      case RESCUE_NOTICE, FORMER_NAME, ENTITY_NOT_SET -> Stream.empty();
    };
  }

  private Stream<LostRevocation.Builder> describeSetting(SiteSetting setting) {
    String key = setting.getKey();
    boolean setAtEnd = new SiteSettings(view).isSetAtSite(view.state().getPrimary(), key);
    boolean deletion = setting.getValue().isEmpty();
    if ((key.startsWith(PURGE_PREFIX) && !deletion && setAtEnd)
        || (key.startsWith(WEBHOOK_PREFIX) && deletion && !setAtEnd)) {
      return Stream.of(
          createRevocation(
                  Kind.SETTING, CatalogChange.newBuilder(), SiteSettings.getEntityId(setting))
              .setSetting(setting));
    }
    if (!key.startsWith(SUSPENSION_PREFIX) || !setAtEnd) {
      return Stream.empty();
    }
    return catalog.findAccount(SiteSettings.getEntityId(setting)).stream()
        .map(user ->
            createRevocation(
                Kind.LOCAL_SUSPENSION, CatalogChange.newBuilder().setAccount(user), user.getId()));
  }

  private Stream<LostRevocation.Builder> describeAccount(long id, long version) {
    CatalogChange.Builder entity =
        CatalogChange.newBuilder().setAccount(catalog.requireAccount(id));
    return Streams.concat(
            streamRows(id, version, "user_suspended").map(_ -> Kind.SUSPENSION),
            streamRows(id, version, "user_demoted").map(_ -> Kind.DEMOTION),
            streamRows(/* subjectId= */ 0, version, "member_role_reduced")
                .map(_ -> Kind.MEMBER_ROLE))
        .map(kind -> createRevocation(kind, entity, id));
  }

  private Stream<LostRevocation.Builder> describeMembership(Membership member, long version) {
    Optional<Membership> last =
        catalog.findMembership(member.getUserId(), member.getOrganizationId(), member.getTeamId());
    CatalogChange.Builder entity =
        CatalogChange.newBuilder().setMembership(last.orElse(member)).setRemoved(last.isEmpty());
    return streamRows(member.getUserId(), version, "membership_reduced")
        .map(_ ->
            createRevocation(
                    Kind.MEMBERSHIP,
                    entity,
                    member.getUserId(),
                    member.getOrganizationId(),
                    member.getTeamId())
                .putAllGrantedProjectMillis(getGrantedProjectMillis(member))
                .setKeptGrants(hasEarlierGrant(member, version)));
  }

  private Map<Long, Long> getGrantedProjectMillis(Membership member) {
    return catalog
        .streamGrantsTo(member.getUserId(), 0)
        .map(grant -> catalog.requireProject(grant.getProjectId()))
        .collect(Collectors.toMap(Project::getId, Project::getCreatedAtMillis));
  }

  /** Only a departure by an omitted groups claim leaves a grant from before {@code version}. */
  private boolean hasEarlierGrant(Membership member, long version) {
    return catalog
        .streamGrantsTo(member.getUserId(), 0)
        .filter(grant -> grant.getCatalogVersion() < version)
        .map(grant -> catalog.requireProject(grant.getProjectId()))
        .anyMatch(project ->
            project.getOwnerId() == member.getOrganizationId()
                && project.getTransferVersion() < version);
  }

  /** Streams the projects, deleted ones too, whose direct grants end with {@code member}. */
  static Stream<Project> streamGrantedProjects(CatalogView catalog, Membership member) {
    return member.getTeamId() != 0
        ? Stream.empty()
        : catalog
            .streamGrantsTo(member.getUserId(), 0)
            .map(grant -> catalog.requireProject(grant.getProjectId()))
            .filter(project -> project.getOwnerId() == member.getOrganizationId());
  }

  private Stream<LostRevocation.Builder> describeGrant(Grant grant, long version) {
    Grant.Role lastRole = catalog.getGrantedRole(grant.getProjectId(), grant.getGranteeId());
    CatalogChange.Builder entity =
        CatalogChange.newBuilder().setGrant(grant.toBuilder().setRole(lastRole));
    return streamRows(grant.getGranteeId(), version, "grant_reduced")
        .map(_ -> createRevocation(Kind.GRANT, entity, grant.getProjectId(), grant.getGranteeId()));
  }

  private Stream<LostRevocation.Builder> describeProject(Project changed, long version) {
    long id = changed.getId();
    Project last = catalog.requireProject(id);
    CatalogChange.Builder entity = CatalogChange.newBuilder().setProject(last);
    return Streams.concat(
        streamRows(id, version, "visibility_reduced")
            .map(_ -> createRevocation(Kind.VISIBILITY, entity, id)),
        streamRows(id, version, "project_transferred")
            .map(row ->
                createRevocation(Kind.TRANSFER, entity, id)
                    .setFormerOwnerId(row.getFormerOwnerId())
                    .setOwnerCreatedAtMillis(
                        LostProjects.getCreationMillis(catalog, last.getOwnerId()))),
        Stream.of(Project.Lifecycle.ARCHIVING, Project.Lifecycle.DELETING)
            .filter(changed.getLifecycle()::equals)
            .map(_ -> createRevocation(Kind.CLOSING, entity, id)));
  }

  /** Streams at most one row, which shows that the change in {@code version} reduced access. */
  private Stream<Revocation> streamRows(long subjectId, long version, String reason) {
    return catalog.listRevocationsAfter(subjectId, version - 1).stream()
        .filter(row -> row.getCatalogVersion() == version && row.getReason().equals(reason))
        .limit(1);
  }

  private LostRevocation.Builder createRevocation(
      Kind kind, CatalogChange.Builder entity, long... entityIds) {
    LostRevocation.Builder revocation = LostRevocation.newBuilder().setKind(kind).setEntity(entity);
    for (long id : entityIds) {
      revocation.putCreationMillis(id, LostProjects.getCreationMillis(catalog, id));
    }
    return revocation;
  }
}
