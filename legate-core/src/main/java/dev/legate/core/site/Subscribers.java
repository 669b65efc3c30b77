package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.mergequeue.AutoMerges;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.EraseCopy;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SiteState.CopyState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.UpdateSubscriber;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.LogWriter;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The steps with which a site joins or leaves one project, and keeps its incarnation.
 *
 * <p>A writer leaves with a closing record, which follows all of its writes, and which the primary
 * answers by making it read-only. The site erases its copy once the primary has that record. The
 * primary stops sending only when the site reports a {@code min_membership_id} above its
 * membership, because the site can then never write under that membership again.
 */
public final class Subscribers {
  private Subscribers() {}

  /** Writes this site's closing record. Its leases have no writer until the primary has that. */
  public static void leave(CommandContext context) {
    ProjectView view = context.view();
    if (view.isPrimary() || view.projectId() == ProjectView.CATALOG_ID) {
      throw new RefusedException(Code.CONFLICT, "%s must keep the project".formatted(view.site()));
    }
    if (view.isFenced()
        || view.log().getOutbox(view.state().getPrimary()).getPendingBytes()
            > Rejoins.MAX_ADMISSION_LAG_BYTES) {
      throw new RefusedException(
          Code.CONFLICT, "%s has yet to deliver a backlog".formatted(view.site()));
    }
    if (!view.isClosed()) {
      AutoMerges.cancelLocalRequests(
          context, "%s no longer writes this project; request it again".formatted(view.site()));
    }
    Membership.emit(context, context.site(), SiteChange.newBuilder().setLeaving(true));
  }

  /** Answers each closing record that the primary has applied. It does nothing at a replica. */
  public static void answerClosingRecords(CommandContext context) {
    if (context.view().isPrimary()) {
      context.view().state().getSitesList().stream()
          .filter(member -> member.getCopyState() == CopyState.LEAVING)
          .forEach(member ->
              Membership.emit(
                  context, member.getName(), SiteChange.newBuilder().setReadOnly(true)));
    }
  }

  public static void update(CommandContext context, UpdateSubscriber request) {
    context.requirePrimary("the list of sites");
    String name = request.getSite().getName();
    Optional<SiteChange.Builder> change = planChange(context.view(), request);
    if (change.isEmpty()) {
      return;
    }
    if (change.get().hasAdmitted()) {
      Rejoins.emitAdmission(context, name, change.get().getAdmitted());
      return;
    }
    Membership.emit(context, name, change.get());
    if (change.get().hasSubscribed()) {
      new LogWriter(context.tables(), context.site())
          .openOutbox(name, request.getApplied(), /* joiningIncarnation= */ 0);
    }
  }

  /** Returns the change that {@link #update} would write at {@code primary}. */
  public static Optional<SiteChange.Builder> planChange(
      ProjectView primary, UpdateSubscriber request) {
    SiteState site = request.getSite();
    SiteState member = primary.findSite(site.getName()).orElse(null);
    SubscriptionMode mode = site.getSubscriptionMode();
    if (primary.isFenced()
        || site.getName().equals(primary.site())
        || (member != null
            && Math.max(member.getIncarnation(), member.getJoiningIncarnation())
                != site.getIncarnation())) {
      return Optional.empty();
    }
    SiteChange.Builder change = SiteChange.newBuilder();
    if (member == null || !ProjectView.isStoring(member)) {
      if (mode != SubscriptionMode.UNSUBSCRIBED) {
        return Optional.of(change.setSubscribed(describeMembership(member, request)))
            .filter(_ -> request.getAdopted());
      }
      // A rejoin that began before the site had rules can have opened an outbox.
      return Optional.of(change.setUnsubscribed(true))
          .filter(_ ->
              !request.getAdopted() && member != null && primary.log().hasJoiningOutbox(member));
    }
    if (MembershipIds.getId(member) < request.getMinMembershipId()) {
      return Optional.of(change.setUnsubscribed(true));
    }
    if (member.getCopyState() == CopyState.LEAVING) {
      return Optional.of(change.setReadOnly(true));
    }
    if (!member.getRetired()
        || !request.getAdopted()
        || !Rejoins.hasCaughtUp(primary, site.getName())) {
      return Optional.empty();
    }
    if (mode == SubscriptionMode.READ_WRITE) {
      return Optional.of(change.setAdmitted(site.getIncarnation()));
    }
    return mode == SubscriptionMode.READ_ONLY && member.getCopyState() == CopyState.JOINING
        ? Optional.of(change.setReadOnly(true))
        : Optional.empty();
  }

  /** Erases a bounded part of the copy, or refuses if another site may still need its records. */
  public static void eraseCopy(WriteBuffer buffer, String site, Command command) {
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    ProjectView view = new ProjectView(tables, site);
    EraseCopy request = command.getEraseCopy();
    LogState log = view.log().state();
    if (log.getErasure() == LogState.Erasure.ERASING) {
      LogRetention.eraseCopy(buffer, tables, request.getMinMembershipId());
      return;
    }
    if (request.getContinuation()) {
      throw new RefusedException(Code.CONFLICT, "%s has no erasure to continue".formatted(site));
    }
    if (log.getErasure() == LogState.Erasure.NOT_ERASED) {
      // A copy that is not adopted may have orphans.
      view.log().requireAdopted(command.getIncarnation());
    }
    boolean delivered =
        view.isLeaving()
            && log.getOutboxesMap().values().stream()
                .allMatch(outbox -> outbox.getPendingRecords() == 0);
    // A candidate collects from a fenced copy until it has promoted the project.
    boolean collected =
        !view.isFenced() || Terms.ORDER.compare(log.getFence(), request.getTerm()) <= 0;
    if (view.projectId() == ProjectView.CATALOG_ID
        || (view.isAdmitted() && !delivered)
        || !collected) {
      throw new RefusedException(
          Code.CONFLICT, "%s has records that the primary may lack".formatted(site));
    }
    long ownId = view.findOwnMembership().map(MembershipIds::getId).orElse(-1L);
    LogRetention.eraseCopy(buffer, tables, Math.max(request.getMinMembershipId(), ownId + 1));
  }

  /** Returns a membership with an ID above that of {@code previous}, which the copy will accept. */
  private static SiteState describeMembership(
      @Nullable SiteState previous, UpdateSubscriber request) {
    SiteState site = request.getSite();
    long minJoinCount =
        request.getMinMembershipId() - MembershipIds.getFirstId(site.getIncarnation());
    return SiteState.newBuilder()
        .setIndex(site.getIndex())
        .setIncarnation(site.getIncarnation())
        .setJoinCount(
            Math.toIntExact(
                Math.max(minJoinCount, previous == null ? 0 : previous.getJoinCount() + 1)))
        .build();
  }
}
