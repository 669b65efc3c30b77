package dev.legate.core.site;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardView;
import dev.legate.core.SiteSettings;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.Refs;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.review.ReviewView;
import dev.legate.core.stream.VersionVectors;

/** Forced revocation of a destroyed replica, and the rescue of its records should it return. */
public final class Retirement {
  private Retirement() {}

  public static void retire(CommandContext context, String site) {
    context.requirePrimary("the list of sites");
    if (site.equals(context.site())) {
      throw new RefusedException(Code.INVALID, "the primary cannot be retired");
    }
    if (context.view().findSite(site).map(SiteState::getRetired).orElse(true)) {
      return;
    }
    Membership.emit(context, site, SiteChange.newBuilder().setRetired(true));
  }

  /** Returns the applied records, and those of retired sites that were rescued instead. */
  public static VersionVector getReceived(ProjectView view) {
    VersionVector received = view.log().getApplied();
    for (SiteState member : view.state().getSitesList()) {
      StreamHead rescued = StreamHead.newBuilder().setSequence(member.getRescuedSequence()).build();
      received = VersionVectors.advance(received, member.getName(), rescued);
    }
    return received;
  }

  /** Rewrites a retired site's late record as a record of the primary that conflicts with none. */
  public static void rescue(MutableTables tables, CommandContext context, ProjectRecord record) {
    Membership.emit(
        context,
        record.getOrigin(),
        SiteChange.newBuilder().setRescuedSequence(record.getSequence()));
    for (Change change : record.getChangesList()) {
      if (change.hasRef() && !change.getRef().getNewId().isEmpty()) {
        String name = chooseRescueName(context.view(), record, change.getRef().getName());
        saveRef(tables, context, record, change.getRef(), name);
      } else if (change.hasReview() && !concernsLostReview(context.view(), change.getReview())) {
        ReviewStateMachine.rescue(context, record, change.getReview());
      } else if (change.hasLfsObject() || requestsPurge(change)) {
        context.emit(change);
      }
    }
  }

  /** Unlike the other settings of a site, a purge applies to every site. */
  private static boolean requestsPurge(Change change) {
    return !change.getSetting().getValue().isEmpty()
        && SiteSettings.getFeature(change.getSetting()).equals("purge");
  }

  /** A primary that retired the site during a recovery lacks the reviews since its backup. */
  private static boolean concernsLostReview(ProjectView view, ReviewChange change) {
    return (change.hasComment()
            || change.hasResolution()
            || change.hasLatestVote()
            || change.hasRegisterWrite())
        && new ReviewView(view).findReview(change.getNumber()).isEmpty();
  }

  public static void dequeueNotice(MutableTables tables, RescueNotice notice) {
    tables
        .withProject(ShardView.SHARD_TABLES_ID)
        .delete(ShardView.QUEUED_RESCUE_NOTICES, createQueueKey(notice));
  }

  /** Points {@code rescueRef} to the commit of {@code change}, and notifies its author. */
  static void saveRef(
      MutableTables tables,
      CommandContext context,
      ProjectRecord record,
      RefChange change,
      String rescueRef) {
    Refs.update(
        context, rescueRef, context.view().refs().getObjectId(rescueRef), change.getNewId());
    RescueNotice notice =
        RescueNotice.newBuilder()
            .setUserId(record.getActor().getUserId())
            .setProjectId(record.getProjectId())
            .setSite(record.getOrigin())
            .setSequence(record.getSequence())
            .setRef(change.getName())
            .setRescueRef(rescueRef)
            .setObjectId(change.getNewId())
            .setRescuedAtMillis(context.timeMillis())
            .build();
    tables
        .withProject(ShardView.SHARD_TABLES_ID)
        .put(ShardView.QUEUED_RESCUE_NOTICES, createQueueKey(notice), notice);
  }

  private static Key createQueueKey(RescueNotice notice) {
    return Key.of(notice.getProjectId())
        .add(notice.getSite())
        .add(notice.getSequence())
        .add(notice.getRescueRef());
  }

  private static String chooseRescueName(ProjectView view, ProjectRecord record, String refName) {
    String directory = RefNames.RESCUE_PREFIX + record.getOrigin() + "/";
    String path = refName.substring("refs/".length());
    // Deletions are not replayed, so "x" can still exist when the site's later "x/y" arrives.
    return view.refs().findConflictingRef(directory + path).isEmpty()
        ? directory + path
        : directory + record.getSequence() + "/" + path;
  }
}
