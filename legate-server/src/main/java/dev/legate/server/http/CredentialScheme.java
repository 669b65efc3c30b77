package dev.legate.server.http;

import dev.legate.server.auth.Principal;
import java.util.Optional;

/** A kind of credential that only some routes accept, besides access tokens. */
@FunctionalInterface
public interface CredentialScheme {
  CredentialScheme NONE = _ -> Optional.empty();

  /**
   * Returns empty if the request does not use this scheme, and throws if it does and is invalid.
   */
  Optional<Principal> authenticate(RequestContext request);
}
