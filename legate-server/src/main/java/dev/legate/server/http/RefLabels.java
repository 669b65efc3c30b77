package dev.legate.server.http;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.ProjectAccess;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads the {@code [OWNER:]REF} of GitHub clients. Git forbids a colon in the name of a ref. */
public final class RefLabels {
  private RefLabels() {}

  /** Returns the ref of {@code [OWNER:[PROJECT:]]REF}, or empty if it names another project. */
  public static Optional<String> findOwnRef(RequestContext request, String label) {
    return removeOwner(request, label)
        .filter(
            ref -> !ref.contains(":") || isOwnProject(request, ref.substring(0, ref.indexOf(':'))))
        .map(ref -> ref.substring(ref.indexOf(':') + 1));
  }

  private static Optional<String> removeOwner(RequestContext request, String label) {
    return findOwnRef(request.access(), label, request.pathParam("owner")::equalsIgnoreCase);
  }

  /** {@code isFormerOwner} accepts the owners that old remotes of the project name. */
  public static Optional<String> findOwnRef(
      ProjectAccess access, String label, Predicate<String> isFormerOwner) {
    int colonIndex = label.indexOf(':');
    if (colonIndex <= 0) {
      return Optional.of(label.substring(colonIndex + 1));
    }
    String owner = label.substring(0, colonIndex);
    return owner.equalsIgnoreCase(access.project().getOwnerLogin()) || isFormerOwner.test(owner)
        ? Optional.of(label.substring(colonIndex + 1))
        : Optional.empty();
  }

  /** Returns the ref of {@code label}, which may also have the form {@code OWNER:PROJECT:REF}. */
  public static String requireOwnRef(RequestContext request, String label) {
    return findOwnRef(request, label).orElseThrow(() -> describeOtherProject(label));
  }

  /**
   * Returns whether {@code name}, of the form {@code [OWNER/]PROJECT}, is the requested project.
   */
  public static boolean isOwnProject(RequestContext request, String name) {
    return removeOwner(request, name.replace('/', ':'))
        .filter(project ->
            project.equalsIgnoreCase(request.access().project().getName())
                || project.equalsIgnoreCase(request.pathParam("repo")))
        .isPresent();
  }

  public static RefusedException describeOtherProject(String subject) {
    return new RefusedException(
        Code.INVALID, subject + " names another project, and forks are not supported");
  }
}
