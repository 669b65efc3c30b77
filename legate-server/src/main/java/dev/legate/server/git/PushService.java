package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.shard.UploadCopier;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.FormerNames;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.DefaultBranches;
import dev.legate.server.review.ReviewUploads;
import dev.legate.server.ruleset.RuleCheck;
import dev.legate.server.site.RescueNotices;
import dev.legate.storage.Quarantine;
import dev.legate.storage.admission.Admission;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Serves {@code git-receive-pack} on any transport, on a node that holds the project. */
public final class PushService {

  /** Git reads the response only after it has sent its whole pack, even a refused one. */
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(60);

  /** A ref update is held as a line, a command, a result and a line of the report. */
  private static final int COMMAND_HEAP_BYTES_PER_BYTE = 10;

  private final SiteLog cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final ReviewUploads uploads;
  private final RescueNotices rescueNotices;
  private final DefaultBranches defaultBranches;
  private final ProvisionalPushes provisionalPushes;
  private final PushAdvertiser advertiser;

  private final Admission admission;
  private final Timer acceptedPushes;
  private final Timer rejectedPushes;

  PushService(
      SiteLog cluster,
      Federation federation,
      Catalog catalog,
      ReviewUploads uploads,
      RescueNotices rescueNotices,
      DefaultBranches defaultBranches,
      PushAdvertiser advertiser,
      Admission admission,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.uploads = uploads;
    this.rescueNotices = rescueNotices;
    this.defaultBranches = defaultBranches;
    this.provisionalPushes = new ProvisionalPushes(cluster, federation);
    this.advertiser = advertiser;
    this.admission = admission;
    acceptedPushes = createTimer(meters, "accepted");
    rejectedPushes = createTimer(meters, "rejected");
  }

  /** See {@link PushAdvertiser#writeAdvertisement}. */
  public void advertise(
      ProjectAccess access, PushClient client, long startNanos, OutputStream output)
      throws IOException {
    advertiser.writeAdvertisement(access, client, startNanos, output);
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
    PushRequest request =
        PushRequest.read(
            admission
                .getCurrentTask()
                .newReservation()
                .meterInput(input, COMMAND_HEAP_BYTES_PER_BYTE));
    if (request.commands().isEmpty()) {
      return;
    }
    if (request.capabilities().contains("side-band-64k")) {
      admission.getCurrentTask().setKeepalive(() -> PacketLines.sendKeepalive(output));
    }
    PushReport report = new PushReport(request);
    IncomingPush push = new IncomingPush(access, origin, request, report);
    Optional<RepeatablePush> repeatable =
        RepeatablePush.createIfRepeatable(push, cluster, federation);
    Function<Command, CommandResult> executor =
        repeatable.isPresent() ? repeatable.get()::executePart : federation::execute;
    boolean canCommit = true;
    try {
      rescueNotices.requireIntendedProject(access);
      runOptimistically(
          push, input, project -> checkAndSubmit(push, executor, project, input, output));
    } catch (RefusedException e) {
      report.rejectAll(e.getRefusal().getMessage());
      // Refusing the copies takes a commit, which would add to an overload or wait a second time.
      canCommit =
          (e.getCode() != Code.OVERLOADED && e.getCode() != Code.UNAVAILABLE)
              || e.getRefusal().getDetail() == Refusal.Detail.NO_SPACE_FOR_UPLOAD;
      if (!request.listTips().isEmpty()) {
        discardRest(input);
      }
    }
    if (repeatable.isPresent()) {
      repeatable.get().settleReport(canCommit);
    }
    provisionalPushes.reportAliases(push);
    sample.stop(report.isFullyAccepted() ? acceptedPushes : rejectedPushes);
    if (!origin.isRelayed() && !access.principal().isDeployKey()) {
      federation.recordUserActivity(access.projectId(), access.principal().login());
    }
    report.addParagraph(defaultBranches.replaceIfMissing(access, request.listCreatedNames()));
    report.addParagraph(rescueNotices.describeNotices(access.principal(), origin.baseUrl()));
    report.addParagraph(advertiser.describeWithheldRefs(access));
    report.writeTo(output);
  }

  /**
   * Runs {@code action} without a round trip to the shard's leader if it can be repeated. The state
   * machine checks the refs anyway, so a lagging node can at worst find an object missing.
   */
  private void runOptimistically(IncomingPush push, InputStream pack, ProjectAction action)
      throws IOException {
    long projectId = push.access().projectId();
    if (!push.request().mayUploadReview() && pack instanceof ByteArrayInputStream) {
      pack.mark(0);
      try (ProjectHandle project = cluster.readStale(projectId)) {
        // The state machine does not check for a rename, so an outdated snapshot must not decide.
        FormerNames formerNames = new FormerNames(project.view(), push.access().principal().id());
        if (push.request().listCreatedNames().stream().noneMatch(formerNames::wasUsed)) {
          action.run(project);
          return;
        }
      } catch (RefusedException e) {
        pack.reset();
      }
    }
    try (ProjectHandle project = cluster.readSince(projectId, push.origin().startNanos())) {
      action.run(project);
    }
  }

  private void checkAndSubmit(
      IncomingPush push,
      Function<Command, CommandResult> executor,
      ProjectHandle project,
      InputStream pack,
      OutputStream output)
      throws IOException {
    PushRequest request = push.request();
    List<ObjectId> tips = request.listTips();
    try (UploadCopier copier = cluster.newUploadCopier(push.access().projectId());
        Quarantine quarantine =
            tips.isEmpty() ? null : project.objects().ingest(pack, tips, copier)) {
      if (quarantine != null) {
        project.objects().requireUnpurged(quarantine, tips);
        LfsPointerCheck.requireObjects(cluster, federation, project.view(), request, quarantine);
      }
      long maxBlobBytes = push.access().project().getMaxBlobBytes();
      if (quarantine != null && maxBlobBytes > 0) {
        quarantine.checkBlobSizes(maxBlobBytes);
      }
      Supplier<ObjectReader> readers =
          quarantine == null ? project.objects()::newReader : quarantine::newReader;
      RuleCheck rules = new RuleCheck(catalog.view(), push.access());
      List<RefUpdate> updates;
      try (ObjectReader reader = readers.get()) {
        NamesakeGuard.requireRelatedHistory(cluster.staleCatalog(), project, request, reader);
        updates = new UpdateChecker(push, project.view(), uploads, rules).checkAll(reader);
      }

      if (updates.isEmpty() || (request.isAtomic() && updates.size() < request.commands().size())) {
        return;
      }
      provisionalPushes.awaitCompetingClaims(push, project.view());
      Command.Builder template = push.access().newCommand(push.origin().requestId());
      template
          .getPushBuilder()
          .setAtomic(request.isAtomic())
          .addAllBypassedRulesetIds(rules.listBypassedIds())
          .setImported(request.options().contains("import") && push.access().has(Permission.ADMIN))
          .setAllowsProvisional(provisionalPushes.allowsProvisional(push, project.view()));
      if (quarantine != null) {
        template.setObjects(quarantine.payload());
      }
      admission.getCurrentTask().beginWrite();
      // No HTTP proxy repeats a request once its response has begun.
      if (push.origin().client().findGeneration(request).isEmpty()) {
        output.flush();
      }
      var reporter = new OutcomeReporter(push, project.view(), readers, federation);

      new PushOperation(executor, this::omitStoredPack, template.build(), reporter)
          .submitAll(updates);
    }
  }

  private static void discardRest(InputStream input) throws IOException {
    long deadlineNanos = System.nanoTime() + DISCARD_TIMEOUT.toNanos();
    byte[] buffer = new byte[16 << 10];
    while (System.nanoTime() - deadlineNanos < 0 && input.read(buffer) >= 0) {}
  }

  /** Each record that names a pack adds the pack's size to the outbox. */
  private Command omitStoredPack(Command command) {
    if (command.getObjects().getFilesCount() == 0) {
      return command;
    }
    List<ObjectId> tips =
        command.getPush().getUpdatesList().stream()
            .map(RefUpdate::getNewId)
            .filter(id -> !id.isEmpty())
            .distinct()
            .map(ObjectId::fromString)
            .toList();
    try (ProjectHandle project = cluster.read(command.getProjectId())) {
      return command.toBuilder().setObjects(project.objects().referTo(tips)).build();
    } catch (IOException | RefusedException e) {
      // The whole pack is always a valid payload.
      return command;
    }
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
  private interface ProjectAction {
    void run(ProjectHandle project) throws IOException;
  }
}
