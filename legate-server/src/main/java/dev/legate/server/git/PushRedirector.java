package dev.legate.server.git;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.DelegationView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.Redirects;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.ObjectReader;

/** Saves a new branch under the site's own prefix if its name needs an unreachable site. */
record PushRedirector(SiteLog cluster, Federation federation, RedirectSettings settings) {
  private static final String OPTION = "redirect";
  private static final String DISMISS_OPTION = "redirect.dismiss";

  private static final SiteMethod<Empty, Empty> PROBE =
      new SiteMethod<>("redirect.probe", Empty.parser(), Empty.parser());

  /** A site that recovers from a restore is connected, but evaluates no push. */
  static void registerProbe(Federation federation) {
    federation.register(
        PROBE,
        (_, _, request) -> {
          federation.requireReadable();
          return request;
        });
  }

  /** Returns the updates under their actual names, and rejects the others in the push's report. */
  List<RefUpdate> resolveNames(
      IncomingPush push,
      ProjectView staleView,
      Supplier<ObjectReader> readers,
      List<RefUpdate> updates) {
    return resolveNames(
        push, staleView, readers, updates, findUnreachableSites(push, staleView, updates));
  }

  private List<RefUpdate> resolveNames(
      IncomingPush push,
      ProjectView staleView,
      Supplier<ObjectReader> readers,
      List<RefUpdate> updates,
      Set<String> unreachableSites) {
    long userId = push.access().principal().id();
    if (updates.stream()
        .noneMatch(update ->
            Redirects.find(staleView, userId, update.getName()).isPresent()
                || startsRedirect(staleView, update, unreachableSites))) {
      return updates;
    }
    try (ProjectHandle project = cluster.read(staleView.projectId())) {
      List<LocalMutation> changes = new ArrayList<>();
      List<RefUpdate> resolved = new ArrayList<>();
      for (RefUpdate update : updates) {
        try {
          resolved.add(
              resolveName(
                  new PushAlternatives(push, project.view(), readers, federation.site()),
                  update,
                  unreachableSites,
                  changes));
        } catch (RefusedException e) {
          push.report().reject(update.getName(), e.getRefusal().getMessage());
        }
      }
      saveChanges(push, changes);
      return resolved;
    }
  }

  /** Like {@link #resolveNames}, after {@code owner} has answered the probe but not the push. */
  List<RefUpdate> resolveAfterDisconnection(
      IncomingPush push, Supplier<ObjectReader> readers, List<RefUpdate> updates, String owner) {
    if (!isRequested(push)) {
      return updates;
    }
    try (ProjectHandle project = cluster.readStale(push.access().projectId())) {
      return resolveNames(push, project.view(), readers, updates, Set.of(owner));
    }
  }

  /**
   * Takes a redirect out of the report if the update was applied under its requested name, by a
   * copy of the push or by a forward whose reply was lost.
   */
  void confirmNames(IncomingPush push) {
    for (PushRequest.RefCommand command : push.request().commands()) {
      push.report()
          .findActualName(command.name())
          .ifPresent(name -> confirmName(push, command, name));
    }
  }

  private void confirmName(IncomingPush push, PushRequest.RefCommand command, String actualName) {
    try (ProjectHandle project = cluster.read(push.access().projectId())) {
      String newId = command.newId().name();
      if (project.view().refs().getObjectId(command.name()).equals(newId)
          && !project.view().refs().getObjectId(actualName).equals(newId)) {
        push.report().removeRedirect(command.name(), actualName);
      }
    } catch (RefusedException e) {
      push.report().markUnknown(command.name());
    }
  }

  private RefUpdate resolveName(
      PushAlternatives alternatives,
      RefUpdate update,
      Set<String> unreachableSites,
      List<LocalMutation> changes) {
    IncomingPush push = alternatives.push();
    ProjectView view = alternatives.view();
    long userId = push.access().principal().id();
    String name = update.getName();
    Optional<RefState> actual = Redirects.find(view, userId, name);
    if (actual.isPresent()) {
      if (push.request().options().contains(DISMISS_OPTION)) {
        changes.add(Redirects.toRemoval(userId, name));
        return update;
      }
      requireNoOtherUsersBranch(push, view, name, actual.get());
      if (isCreation(update) && !actual.get().getObjectId().isEmpty() && !view.isProtected(name)) {
        return redirectUpdate(alternatives, update, actual.get());
      }
    }
    if (!startsRedirect(view, update, unreachableSites)) {
      return update;
    }
    Optional<String> branch = alternatives.selectSiteBranch(RefNames.shortenBranch(name), update);
    if (branch.isEmpty()) {
      return update;
    }
    RefState target = view.refs().getState(RefNames.BRANCH_PREFIX + branch.get());
    RefUpdate redirected = redirectUpdate(alternatives, update, target);
    changes.add(Redirects.toMutation(userId, name, target));
    return redirected;
  }

  private boolean startsRedirect(ProjectView view, RefUpdate update, Set<String> unreachableSites) {
    return !unreachableSites.isEmpty()
        && isCreation(update)
        && !Collections.disjoint(listRequiredSites(view, update), unreachableSites);
  }

  /**
   * Returns the sites that the creations need and cannot reach, or none unless redirects are on.
   */
  private Set<String> findUnreachableSites(
      IncomingPush push, ProjectView view, List<RefUpdate> updates) {
    Map<String, String> refNamesBySite = new TreeMap<>();
    updates.stream()
        .filter(PushRedirector::isCreation)
        .forEach(update ->
            listRequiredSites(view, update)
                .forEach(site -> refNamesBySite.put(site, update.getName())));
    refNamesBySite.remove(federation.site());
    if (refNamesBySite.isEmpty() || !isRequested(push)) {
      return Set.of();
    }
    refNamesBySite
        .entrySet()
        .removeIf(entry -> probeSite(entry.getKey(), view.projectId(), entry.getValue()));
    return refNamesBySite.keySet();
  }

  /** A round trip, because the link's state misses the first seconds of a cut. */
  private boolean probeSite(String site, long projectId, String refName) {
    try {
      federation.call(site, projectId, PROBE, Empty.getDefaultInstance(), refName);
      return true;
    } catch (RefusedException | OutcomeUnknownException e) {
      return false;
    }
  }

  /** Returns none for a name that is never redirected. */
  private Set<String> listRequiredSites(ProjectView view, RefUpdate creation) {
    String name = creation.getName();
    return !view.exists() || view.refs().find(name).isPresent() || view.isProtected(name)
        ? Set.of()
        : new DelegationView(cluster.catalog().tables()).listRequiredSites(view, name);
  }

  private boolean isRequested(IncomingPush push) {
    return canReportRedirect(push)
        && (push.request().options().contains(OPTION) || settings.isEnabled(push.access()));
  }

  /** Git takes the push for a creation, so it neither checks nor signals that it is forced. */
  private static RefUpdate redirectUpdate(
      PushAlternatives alternatives, RefUpdate update, RefState actual) {
    IncomingPush push = alternatives.push();
    String description = Redirects.describe(update.getName(), actual);
    boolean exists = !actual.getObjectId().isEmpty();
    if (!canReportRedirect(push) || (exists && !alternatives.isFastForward(actual, update))) {
      throw new RefusedException(
          Code.CONFLICT,
          description
              + "; push to that name, because only a fast-forward from Git 2.29 or later is redirected");
    }
    if (!push.report().tryAddRedirect(update.getName(), actual.getName())) {
      throw new RefusedException(
          Code.INVALID, "two refs of this push resolve to " + actual.getName());
    }
    return update.toBuilder()
        .setName(actual.getName())
        .setOldId(actual.getObjectId())
        .setFastForward(exists)
        .build();
  }

  /** Otherwise a habitual force push would overwrite a colleague's branch. */
  private static void requireNoOtherUsersBranch(
      IncomingPush push, ProjectView view, String name, RefState actual) {
    Optional<String> creator =
        view.refs()
            .findCreator(name)
            .filter(login -> !login.equals(push.access().principal().login()));
    if (creator.isPresent()) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s, and this one was created by %s; push to %s name, or add -o %s to change theirs"
              .formatted(
                  Redirects.describe(name, actual),
                  creator.get(),
                  actual.getObjectId().isEmpty() ? "another" : "that",
                  DISMISS_OPTION));
    }
  }

  private void saveChanges(IncomingPush push, List<LocalMutation> changes) {
    try {
      for (LocalMutation change : changes) {
        requireAccepted(
            federation.execute(push.access().newCommand("").setWriteSetting(change).build()));
      }
    } catch (OutcomeUnknownException e) {
      throw new RefusedException(Code.UNAVAILABLE, "the redirect was not saved in time; try again");
    }
  }

  private static boolean canReportRedirect(IncomingPush push) {
    return push.request().capabilities().contains(PushClient.REPORT_STATUS_V2);
  }

  private static boolean isCreation(RefUpdate update) {
    return RefNames.isBranch(update.getName())
        && update.getOldId().isEmpty()
        && !update.getNewId().isEmpty();
  }
}
