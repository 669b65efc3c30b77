package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.ref.RefNames;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.storage.TipCheck;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Answers the request with which a push begins. */
final class PushAdvertiser {
  private static final String CAPABILITIES =
      "report-status delete-refs side-band-64k quiet atomic ofs-delta push-options ";

  private final SiteLog cluster;
  private final RefListingCache listings;
  private final FormerTips formerTips = new FormerTips();

  PushAdvertiser(SiteLog cluster, RefListingCache listings) {
    this.cluster = cluster;
    this.listings = listings;
  }

  /**
   * Writes the refs that a client can push to, which excludes review refs. Does not flush.
   *
   * @param startNanos the listing has the writes that were acknowledged before this
   */
  void writeAdvertisement(
      ProjectAccess access, PushClient client, long startNanos, OutputStream output)
      throws IOException {
    access.require(Permission.WRITE);
    RefListing listing;
    List<ObjectId> knownIds;
    long generation;
    try (ProjectHandle project = cluster.readSince(access.projectId(), startNanos)) {
      generation = project.view().requests().getGeneration(access.principal().id());
      listing = AliasedListings.forPush(listings.get(project), access, project.view());
      knownIds =
          formerTips.list(project, RefNames.BRANCH_PREFIX + access.project().getDefaultBranch());
    }
    listing.writePushAdvertisement(
        CAPABILITIES + client.encodeGeneration(generation), knownIds, output);
  }

  /** Returns notices for a push's report. Never throws, because the push may have taken effect. */
  List<String> describeWithheldRefs(ProjectAccess access) {
    try (ProjectHandle project = cluster.readStale(access.projectId());
        TipCheck check = project.objects().openTipCheck(project.view(), TipCheck.Scope.NONE)) {
      return check.passesAllTips()
          ? List.of()
          : WithheldRefs.find(check, listings.get(project)).listNotices();
    } catch (IOException | UncheckedIOException | RefusedException _) {
      return List.of();
    }
  }
}
