package dev.legate.server.browse;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefView;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.RefDatabase;
import org.eclipse.jgit.lib.Repository;
import org.jspecify.annotations.Nullable;

/**
 * The short names of refs. No order among tags and branches is safe, because any writer could hide
 * a protected ref of one kind behind a ref of the other.
 */
public final class Revisions {
  private static final List<String> PREFIXES =
      List.of(Constants.R_REFS, Constants.R_TAGS, Constants.R_HEADS);

  private Revisions() {}

  /** Returns the name of {@code branch}, or its full ref name if another ref has that name too. */
  public static String formatBranch(RefView refs, String branch) {
    String ref = Constants.R_HEADS + branch;
    boolean isAmbiguous =
        PREFIXES.stream()
            .map(prefix -> prefix + branch)
            .anyMatch(other -> !other.equals(ref) && refs.find(other).isPresent());
    return isAmbiguous ? ref : branch;
  }

  /** Finds a ref by its full name, or by a short one unless that leads to different commits. */
  static Optional<Ref> findRef(Repository repository, String name) throws IOException {
    RefDatabase refs = repository.getRefDatabase();
    Ref found = refs.exactRef(name);
    if (found != null) {
      return Optional.of(found);
    }
    for (String prefix : PREFIXES) {
      Ref candidate = refs.exactRef(prefix + name);
      if (found == null) {
        found = candidate;
      } else if (candidate != null && !Objects.equals(peel(refs, found), peel(refs, candidate))) {
        throw refuseAmbiguity(name, found.getName(), candidate.getName());
      }
    }
    return Optional.ofNullable(found);
  }

  static RefusedException refuseAmbiguity(String text, String firstName, String secondName) {
    return new RefusedException(
        Code.CONFLICT,
        "%s matches both %s and %s; start with refs/heads/ or refs/tags/"
            .formatted(text, firstName, secondName));
  }

  private static @Nullable ObjectId peel(RefDatabase refs, Ref ref) throws IOException {
    ObjectId peeledId = refs.peel(ref).getPeeledObjectId();
    return peeledId == null ? ref.getObjectId() : peeledId;
  }
}
