package dev.legate.server.webhook;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.OrganizationService;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.Webhook;
import dev.legate.storage.pack.PurgedIds;
import java.time.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Manages this site's hooks. The methods for deliveries run on a node that holds the project. */
public final class WebhookService {
  /** Stands for the stored secret, in responses and in updates. */
  static final String MASKED_SECRET = "********";

  /** The events that Legate sends. A hook may name others, which never occur. */
  public static final ImmutableList<String> EVENT_NAMES =
      ImmutableList.of(
          "push",
          "create",
          "delete",
          "pull_request",
          "pull_request_review",
          "pull_request_review_comment",
          "issue_comment",
          "status",
          "repository");

  private static final Logger logger = LoggerFactory.getLogger(WebhookService.class);

  private static final int MAX_HOOKS_PER_TARGET = 20;
  private static final int MAX_HOOK_BYTES = 8 << 10;
  private static final int MAX_APPEND_ATTEMPTS = 20;

  private final SiteCluster cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final HookStore hooks;
  private final HookSecrets secrets;
  private final AllowList allowList;
  private final EventEnqueuer enqueuer;
  private final WebhookDispatcher dispatcher;
  private final QueueUpdater queues;
  private final PeriodStore periods;
  private final Clock clock;

  /** A null component keeps the current value, or selects the default for a new hook. */
  public record Settings(
      @Nullable String url,
      @Nullable String secret,
      @Nullable Boolean formEncoded,
      @Nullable List<String> events,
      @Nullable Boolean active) {
    @Override
    public String toString() {
      return "webhook settings for " + url;
    }
  }

  /** A project or an organization whose hooks the caller is authorized to manage. */
  public static final class Target {
    private final long id;
    private final Actor actor;

    private Target(long id, Actor actor) {
      this.id = id;
      this.actor = actor;
    }

    public static Target of(ProjectAccess access) {
      access.require(Permission.ADMIN);
      return new Target(access.projectId(), access.toCatalogActor());
    }
  }

  WebhookService(
      SiteCluster cluster,
      Federation federation,
      Catalog catalog,
      HookStore hooks,
      HookSecrets secrets,
      AllowList allowList,
      EventEnqueuer enqueuer,
      WebhookDispatcher dispatcher,
      QueueUpdater queues,
      Clock clock) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.hooks = hooks;
    this.secrets = secrets;
    this.allowList = allowList;
    this.enqueuer = enqueuer;
    this.dispatcher = dispatcher;
    this.queues = queues;
    this.periods = new PeriodStore(federation, catalog);
    this.clock = clock;
  }

  public Target authorizeOrganization(Principal caller, String login) {
    CatalogView view = catalog.syncView();
    long id = view.requireOrganization(login).getId();
    OrganizationService.requireOwner(view, caller, id);
    // Payloads disclose the content of every project.
    caller.requireScope(TokenScope.READ_REPO);
    return new Target(id, caller.toOwnerActor(id));
  }

  public List<Webhook> listHooks(Target target) {
    return hooks.listHooks(target.id);
  }

  public Webhook getHook(Target target, int hookId) {
    return findHook(target.id, hookId)
        .orElseThrow(() ->
            new RefusedException(
                Code.NOT_FOUND,
                "webhook %d not found at site %s".formatted(hookId, cluster.site())));
  }

  /** Creates a hook whose payloads link to {@code baseUrl} and {@code sshBaseUrl}. */
  @CanIgnoreReturnValue
  public Webhook createHook(
      Target target, Settings settings, String baseUrl, String sshBaseUrl, String requestId) {
    if (!catalog.isApplied(requestId)) {
      insertHook(target, settings, baseUrl, sshBaseUrl, requestId);
    }
    Optional<Webhook> created;
    try {
      created = hooks.findCreatedHook(target.id, requestId);
    } catch (RefusedException e) {
      throw new OutcomeUnknownException("the webhook was created, but reading it back failed", e);
    }
    return created.orElseThrow(
        () -> new RefusedException(Code.NOT_FOUND, "the created webhook has since been deleted"));
  }

  private void insertHook(
      Target target, Settings settings, String baseUrl, String sshBaseUrl, String requestId) {
    if (listHooks(target).size() >= MAX_HOOKS_PER_TARGET) {
      throw new RefusedException(
          Code.INVALID, "the limit of %d webhooks is reached".formatted(MAX_HOOKS_PER_TARGET));
    }
    Webhook.Builder hook =
        Webhook.newBuilder()
            .setTargetId(target.id)
            .setCreationRequestId(requestId)
            .setBaseUrl(baseUrl)
            .setSshBaseUrl(sshBaseUrl)
            .addEvents("push")
            .setActive(true)
            .setHasAllPeriods(true)
            .setCreatedAtMillis(clock.millis())
            .setActivatedAtMillis(clock.millis());
    applySettings(hook, settings);
    hook.setId(hooks.allocateId(hooks.getSite()));
    // The cursors come first, so that no clock has to decide which records predate the hook.
    startQueues(hook);
    hooks.insertHook(target.actor, hook.build());
    dispatcher.wakeLeaders(target.id);
  }

  private void startQueues(Webhook.Builder hook) {
    Webhook started = hook.build();
    periods.storeStarts(started, queues.startQueues(started));
  }

  /** Runs after the deactivation, so that each period has every record that caused an event. */
  private void endPeriods(Webhook hook) {
    try {
      periods.storeEnds(hook, queues.readLogEnds(hook));
    } catch (RefusedException | OutcomeUnknownException e) {
      logger.warn("A restore can send the events of an inactive hook: hookId={}", hook.getId(), e);
    }
  }

  public Webhook updateHook(Target target, int hookId, Settings settings, String requestId) {
    boolean repeated = catalog.isApplied(requestId);
    Webhook previous = getHook(target, hookId);
    if (repeated) {
      return previous;
    }
    Webhook.Builder hook = previous.toBuilder();
    applySettings(hook, settings);
    boolean activated = hook.getActive() && !previous.getActive();
    if (activated) {
      // The administrator who activates a hook adopts it.
      hook.clearEdits().clearRevokedEditor();
      hook.setActivatedAtMillis(Math.max(clock.millis(), previous.getActivatedAtMillis() + 1));
      startQueues(hook);
    }
    hooks.replaceHook(target.actor, previous, hook.build(), requestId);
    if (activated) {
      dispatcher.wakeLeaders(target.id);
    } else if (previous.getActive() && !hook.getActive()) {
      endPeriods(previous);
      catalog.awaitRevokedSetting();
    }
    return hook.build();
  }

  /** Deactivates the hooks that {@link HookEditors} finds, which already send no events. */
  void deactivateRevokedHooks() {
    for (Webhook hook : hooks.listActiveHooks()) {
      HookEditors.findRevokedEditor(hook, catalog.view())
          .ifPresent(login -> {
            Webhook inactive = hook.toBuilder().setActive(false).setRevokedEditor(login).build();
            hooks.replaceHook(Actor.getDefaultInstance(), hook, inactive, /* requestId= */ "");
            endPeriods(hook);
            logger.warn(
                "Deactivated a webhook that a revoked user had edited: hookId={}, user={}",
                hook.getId(),
                login);
          });
    }
  }

  /**
   * Brings the secrets of an earlier release, or of lost disks, under the current key.
   *
   * @return false if the step must be repeated
   */
  boolean encryptSecrets() {
    boolean isComplete = true;
    for (Webhook hook : hooks.listAllHooks()) {
      try {
        if (secrets.needsEncryption(hook)) {
          Webhook.Builder encrypted = hook.toBuilder();
          secrets.writeSecret(encrypted, secrets.readSecret(hook));
          hooks.replaceHook(
              Actor.getDefaultInstance(), hook, encrypted.build(), /* requestId= */ "");
        }
      } catch (RefusedException e) {
        logger.debug("The secret of a webhook is encrypted later: hookId={}", hook.getId(), e);
        isComplete = false;
      }
      if (HookSecrets.hasSecret(hook) && !secrets.tryStoreKey()) {
        return false;
      }
    }
    return isComplete;
  }

  public void deleteHook(Target target, int hookId, String requestId) {
    if (!catalog.isApplied(requestId)) {
      removeHook(target, getHook(target, hookId), requestId);
    }
    catalog.awaitRevokedSetting();
  }

  private void removeHook(Target target, Webhook hook, String requestId) {
    // The hook goes last, so that repeating an interrupted deletion removes the remaining logs.
    hooks.replaceHook(
        target.actor, hook, hook.toBuilder().setActive(false).build(), /* requestId= */ "");
    try {
      queues.deleteQueues(hook);
      periods.deletePeriods(hook);
      hooks.deleteHook(target.actor, hook, requestId);
    } catch (RefusedException e) {
      throw new OutcomeUnknownException(
          "the webhook is inactive, but not yet deleted; repeat the request: " + e.getMessage(), e);
    }
  }

  /** Returns the delivery log, newest first. */
  public List<Delivery> listDeliveries(ProjectAccess access, int hookId) {
    return readQueue(access, hookId, DeliveryQueue::listDeliveries);
  }

  public void sendPing(ProjectAccess access, int hookId, String requestId) {
    WebhookEvent ping =
        new WebhookEvent(
            "ping",
            UUID.randomUUID().toString(),
            payload -> payload.put("hook_id", hookId).put("zen", "Leases do not expire."));
    appendEntry(
        access,
        hookId,
        enqueuer.createEntry(
            access.project(),
            getObserver(access, hookId),
            access.toActor(),
            ping,
            /* purgeDigest= */ 0),
        requestId);
  }

  public void redeliver(ProjectAccess access, int hookId, long deliveryId, String requestId) {
    DeliveryQueue.Entry original = getDelivery(access, hookId, deliveryId);
    Delivery copy =
        Delivery.newBuilder()
            .setGuid(original.delivery().getGuid())
            .setEvent(original.delivery().getEvent())
            .setAction(original.delivery().getAction())
            .setSubject(original.delivery().getSubject())
            .setRedelivery(true)
            .setPurgeDigest(original.delivery().getPurgeDigest())
            .setCreatedAtMillis(clock.millis())
            .build();
    appendEntry(access, hookId, new DeliveryQueue.Entry(copy, original.payload()), requestId);
  }

  /** Returns whether the most recent attempt of the hook has failed. */
  public boolean isFailing(ProjectAccess access, int hookId) {
    return listDeliveries(access, hookId).stream()
        .filter(delivery -> delivery.getAttemptCount() > 0)
        .max(Comparator.comparingLong(Delivery::getAttemptedAtMillis))
        .filter(delivery -> delivery.getStatusCode() / 100 != 2)
        .isPresent();
  }

  public DeliveryQueue.Entry getDelivery(ProjectAccess access, int hookId, long deliveryId) {
    PurgedIds purgedIds = cluster.getObjects(access.projectId()).getPurgedIds();
    return readQueue(
            access,
            hookId,
            queue -> queue.findDelivery(deliveryId).map(found -> queue.loadEntry(found, purgedIds)))
        .orElseThrow(() ->
            new RefusedException(Code.NOT_FOUND, "delivery %d not found".formatted(deliveryId)));
  }

  private void appendEntry(
      ProjectAccess access, int hookId, DeliveryQueue.Entry entry, String requestId) {
    Function<DeliveryQueue, CommandResult> append =
        queue -> {
          if (queue.isFull()) {
            throw new RefusedException(Code.OVERLOADED, "the webhook's queue is full");
          }
          Command command = queue.appendEntries(List.of(entry), queue.getCursor().toBuilder());
          return federation.execute(command.toBuilder().setRequestId(requestId).build());
        };
    CommandResult result = readQueue(access, hookId, append);
    for (int attempt = 1;
        attempt < MAX_APPEND_ATTEMPTS && result.getRefusal().getCode() == Code.CONFLICT;
        attempt++) {
      result = readQueue(access, hookId, append);
    }
    requireAccepted(result);
    dispatcher.wakeLeader(access.projectId());
  }

  private <T> T readQueue(ProjectAccess access, int hookId, Function<DeliveryQueue, T> reader) {
    Webhook hook = getObserver(access, hookId);
    try (ProjectHandle handle = cluster.read(access.projectId())) {
      return reader.apply(new DeliveryQueue(handle.view(), hook));
    }
  }

  /** Returns a hook of the project or of its organization; both have a queue in the project. */
  private Webhook getObserver(ProjectAccess access, int hookId) {
    Target target =
        findHook(access.project().getOwnerId(), hookId).isPresent()
            ? authorizeOrganization(access.principal(), access.project().getOwnerLogin())
            : Target.of(access);
    return getHook(target, hookId);
  }

  private Optional<Webhook> findHook(long targetId, int hookId) {
    return hooks.listHooks(targetId).stream().filter(hook -> hook.getId() == hookId).findFirst();
  }

  private void applySettings(Webhook.Builder hook, Settings settings) {
    Optional.ofNullable(settings.url()).map(String::strip).ifPresent(hook::setUrl);
    if (MASKED_SECRET.equals(settings.secret())) {
      if (!HookSecrets.hasSecret(hook)) {
        throw new RefusedException(
            Code.INVALID, "secret is the mask %s; send the secret itself".formatted(MASKED_SECRET));
      }
    } else if (settings.secret() != null && !secrets.hasEqualSecret(hook, settings.secret())) {
      secrets.writeSecret(hook, settings.secret());
      hook.setSecretVersion(hook.getSecretVersion() + 1);
    }
    Optional.ofNullable(settings.formEncoded()).ifPresent(hook::setFormEncoded);
    Optional.ofNullable(settings.active()).ifPresent(hook::setActive);
    if (settings.events() != null) {
      hook.clearEvents().addAllEvents(settings.events());
    }
    hook.setUpdatedAtMillis(clock.millis());
    allowList.requireAllowed(hook.getUrl());
    if (hook.getEventsList().stream()
        .noneMatch(name -> name.equals("*") || EVENT_NAMES.contains(name))) {
      throw new RefusedException(Code.INVALID, "events must include * or one of " + EVENT_NAMES);
    }
    if (hook.clone().clearEdits().build().getSerializedSize() > MAX_HOOK_BYTES) {
      throw new RefusedException(
          Code.INVALID, "a webhook's settings are limited to %d bytes".formatted(MAX_HOOK_BYTES));
    }
    if (hooks.listHooks(hook.getTargetId()).stream()
        .anyMatch(other -> other.getId() != hook.getId() && other.getUrl().equals(hook.getUrl()))) {
      throw new RefusedException(Code.ALREADY_EXISTS, "a webhook with this url already exists");
    }
  }
}
