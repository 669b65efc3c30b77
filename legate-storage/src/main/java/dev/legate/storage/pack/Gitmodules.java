package dev.legate.storage.pack;

import java.util.Optional;
import org.eclipse.jgit.internal.submodule.SubmoduleValidator;
import org.eclipse.jgit.internal.submodule.SubmoduleValidator.SubmoduleValidationException;
import org.eclipse.jgit.lib.ObjectChecker;

/** Exposes JGit's internal check of {@code .gitmodules} files. */
public final class Gitmodules {
  private Gitmodules() {}

  /** Describes a submodule name, path or URL that is dangerous to a client, if there is one. */
  public static Optional<String> findDanger(String content) {
    try {
      SubmoduleValidator.assertValidGitModulesFile(content);
      return Optional.empty();
    } catch (SubmoduleValidationException e) {
      // Like Git, tolerate syntax errors: real histories contain committed conflict markers.
      return e.getFsckMessageId() == ObjectChecker.ErrorType.GITMODULES_PARSE
          ? Optional.empty()
          : Optional.of(String.valueOf(e.getMessage()));
    }
  }
}
