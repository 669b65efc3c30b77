package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.git.PushRequest.RefCommand;
import dev.legate.server.review.ReviewUploads;
import dev.legate.server.site.RescueNotices;
import dev.legate.storage.Quarantine;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;

/** Serves {@code git-receive-pack} on any transport, on a node that holds the project. */
public final class PushService {
  private static final String CAPABILITIES =
      "report-status delete-refs side-band-64k quiet atomic ofs-delta push-options "
          + PacketLines.OBJECT_FORMAT
          + " "
          + PacketLines.AGENT;

  /** Git reads the response only after it has sent its whole pack, even a refused one. */
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(60);

  /** Bounds the time from a push's commit to the arrival of the client's automatic repeat. */
  private static final Duration REPEAT_WINDOW = Duration.ofMinutes(5);

  /** Sends the push ahead of any backlog, and answers once the primary has it. */
  private static final String URGENT_OPTION = "urgent";

  private final SiteCluster cluster;
  private final Federation federation;
  private final ReviewUploads uploads;
  private final RescueNotices rescueNotices;
  private final RefListingCache listings;
  private final FormerTips formerTips = new FormerTips();
  private final AdmissionControl admission;
  private final PushMessages messages;
  private final Timer acceptedPushes;
  private final Timer rejectedPushes;

  PushService(
      SiteCluster cluster,
      Federation federation,
      ReviewUploads uploads,
      RescueNotices rescueNotices,
      RefListingCache listings,
      AdmissionControl admission,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.uploads = uploads;
    this.rescueNotices = rescueNotices;
    this.listings = listings;
    this.admission = admission;
    messages = new PushMessages(federation);
    acceptedPushes = createTimer(meters, "accepted");
    rejectedPushes = createTimer(meters, "rejected");
  }

  /** Writes the refs that a client can push to, which excludes review refs. Does not flush. */
  public void advertise(ProjectAccess access, OutputStream output) throws IOException {
    access.require(Permission.WRITE);
    RefListing listing;
    List<ObjectId> knownIds;
    try (ProjectHandle project = cluster.read(access.projectId())) {
      listing = listings.get(project);
      knownIds =
          formerTips.list(project, RefNames.BRANCH_PREFIX + access.project().getDefaultBranch());
    }
    listing.writePushAdvertisement(CAPABILITIES, knownIds, output);
  }

  /**
   * Reads a push and writes its report, which the caller must flush.
   *
   * @throws RefusedException if the request is too malformed for a report
   */
  public void receive(
      ProjectAccess access, PushOrigin origin, InputStream input, OutputStream output)
      throws IOException {
    access.require(Permission.WRITE);
    Timer.Sample sample = Timer.start();
    PushRequest request = PushRequest.read(input);
    if (request.commands().isEmpty()) {
      return;
    }
    PushReport report = new PushReport(request, origin.mayBeRepeat());
    try (var _ = admission.admit(access.principal().login())) {
      readOptimistically(
          access.projectId(),
          !request.mayUploadReview() && !origin.mayBeRepeat(),
          input,
          project -> new Receiver(access, origin, request, project, report).receive(input, output));
    } catch (RefusedException e) {
      report.rejectAll(e.getRefusal().getMessage());
      if (!request.listTips().isEmpty()) {
        discardRest(input);
      }
    }
    sample.stop(report.isFullyAccepted() ? acceptedPushes : rejectedPushes);
    federation.noteUserActivity(access.projectId(), access.principal().login());
    report.addParagraph(rescueNotices.describeNotices(access.principal(), origin.baseUrl()));
    report.writeTo(output);
  }

  /**
   * Runs {@code attempt} without a round trip to the shard's leader if it can be repeated. The
   * state machine checks the refs anyway, so a lagging node can at worst find an object missing.
   */
  private void readOptimistically(
      long projectId, boolean allowsStaleRead, InputStream pack, Attempt attempt)
      throws IOException {
    if (allowsStaleRead && pack instanceof ByteArrayInputStream) {
      pack.mark(0);
      try (ProjectHandle project = cluster.readStale(projectId)) {
        attempt.run(project);
        return;
      } catch (RefusedException e) {
        pack.reset();
      }
    }
    try (ProjectHandle project = cluster.read(projectId)) {
      attempt.run(project);
    }
  }

  private static void discardRest(InputStream input) throws IOException {
    long deadlineNanos = System.nanoTime() + DISCARD_TIMEOUT.toNanos();
    byte[] buffer = new byte[16 << 10];
    while (System.nanoTime() - deadlineNanos < 0 && input.read(buffer) >= 0) {}
  }

  private static Timer createTimer(MeterRegistry meters, String outcome) {
    return Timer.builder("legate.git.pushes")
        .tag("outcome", outcome)
        .serviceLevelObjectives(
            Duration.ofMillis(10),
            Duration.ofMillis(30),
            Duration.ofMillis(100),
            Duration.ofMillis(300),
            Duration.ofSeconds(1),
            Duration.ofSeconds(10))
        .register(meters);
  }

  /** Throws {@link RefusedException} only before it has submitted anything. */
  private interface Attempt {
    void run(ProjectHandle project) throws IOException;
  }

  /** Checks and submits one push, and enters each outcome in its report. */
  private final class Receiver implements PushOperation.Listener {
    private final ProjectAccess access;
    private final PushOrigin origin;
    private final PushRequest request;
    private final ProjectHandle project;
    private final PushReport report;

    Receiver(
        ProjectAccess access,
        PushOrigin origin,
        PushRequest request,
        ProjectHandle project,
        PushReport report) {
      this.access = access;
      this.origin = origin;
      this.request = request;
      this.project = project;
      this.report = report;
    }

    void receive(InputStream pack, OutputStream output) throws IOException {
      List<ObjectId> tips = request.listTips();
      try (Quarantine quarantine = tips.isEmpty() ? null : project.objects().ingest(pack, tips)) {
        List<RefUpdate> updates;
        try (ObjectReader reader =
            quarantine == null ? project.objects().newReader() : quarantine.newReader()) {
          updates = checkCommands(reader);
        }
        if (updates.isEmpty()
            || (request.isAtomic() && updates.size() < request.commands().size())) {
          return;
        }
        Command.Builder template = access.newCommand(origin.requestId());
        if (quarantine != null) {
          template.setObjects(quarantine.payload());
        }
        // No HTTP proxy repeats a request once its response has begun.
        output.flush();
        new PushOperation(federation::execute, project, template.build(), request.isAtomic(), this)
            .submitAll(updates);
      }
    }

    private List<RefUpdate> checkCommands(ObjectReader reader) throws IOException {
      List<RefUpdate> updates = new ArrayList<>();
      try (RevWalk walk = new RevWalk(reader)) {
        walk.setRetainBody(false);
        for (RefCommand command : request.commands()) {
          try {
            RefUpdate.Builder update = UpdateChecker.check(walk, command);
            if (origin.mayBeRepeat()) {
              requireNotApplied(update);
            }
            if (!command.isDeletion()) {
              uploads
                  .prepareUpload(
                      access,
                      project.view(),
                      reader,
                      command.name(),
                      command.newId(),
                      request.options())
                  .ifPresent(update::setReviewUpload);
            }
            updates.add(update.build());
          } catch (RefusedException e) {
            report.reject(command.name(), e.getRefusal().getMessage());
          }
        }
      }
      return updates;
    }

    /** The old ID alone would admit a repeat if somebody has reverted the first attempt. */
    private void requireNotApplied(RefUpdate.Builder update) {
      long sinceMillis = Instant.now().minus(REPEAT_WINDOW).toEpochMilli();
      for (RefHistoryEntry entry :
          project.view().refs().listHistorySince(update.getName(), sinceMillis)) {
        if (entry.getUser().equals(access.principal().login())
            && entry.getOldId().equals(update.getOldId())
            && entry.getNewId().equals(update.getNewId())) {
          throw new RefusedException(
              Refusal.Code.CONFLICT,
              "you made the same update at " + Instant.ofEpochMilli(entry.getTimeMillis()));
        }
      }
    }

    @Override
    public void onAccepted(List<RefUpdate> updates, CommandResult result) {
      updates.forEach(update -> report.accept(update.getName()));
      report.addParagraph(messages.describeAcceptance(result));
      if (request.options().contains(URGENT_OPTION)
          && !result.getSite().equals(federation.primary())) {
        report.addParagraph(messages.describeUrgentDelivery(tryDeliverToPrimary(updates, result)));
      }
      if (result.getReviewsCount() > 0) {
        report.addParagraph(
            ReviewUploads.describeResults(
                result.getReviewsList(), origin.baseUrl() + "/" + access.fullName()));
      }
    }

    private boolean tryDeliverToPrimary(List<RefUpdate> updates, CommandResult result) {
      String[] subjects =
          Stream.concat(
                  updates.stream().map(RefUpdate::getName),
                  result.getReviewsList().stream()
                      .map(review -> Scopes.ofReview(review.getNumber())))
              .toArray(String[]::new);
      try {
        federation.synchronize(federation.primary(), access.projectId(), subjects);
        return true;
      } catch (RefusedException | OutcomeUnknownException e) {
        // The push is already accepted, and its stream will deliver it.
        return false;
      }
    }

    @Override
    public void onRefused(RefUpdate update, Refusal refusal) {
      report.reject(update.getName(), refusal.getMessage());
      report.addParagraph(messages.suggestAlternative(project.view(), update, refusal));
    }

    @Override
    public void onOutcomeUnknown(List<RefUpdate> updates, OutcomeUnknownException exception) {
      updates.forEach(update -> report.reject(update.getName(), PushReport.OUTCOME_UNKNOWN));
      report.addParagraph(
          List.of(
              "The push may or may not take effect: " + exception.getMessage(),
              "It is safe to run the same command again."));
    }
  }
}
