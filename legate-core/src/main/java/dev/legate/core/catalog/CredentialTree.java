package dev.legate.core.catalog;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.Traverser;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.SshKey;
import java.util.List;
import java.util.Set;

/** The tokens and keys of one holder, each below the credential with which it was created. */
record CredentialTree(List<AccessToken> tokens, List<SshKey> keys) {
  static CredentialTree ofAdopted(CredentialView credentials, long holderId) {
    return new CredentialTree(
        credentials.streamAdoptedTokens(holderId).toList(),
        credentials.streamAdoptedKeys(holderId).toList());
  }

  int countCredentials() {
    return tokens.size() + keys.size();
  }

  /** Returns {@code ids}, and all that were created with them, directly or indirectly. */
  Set<Long> addDescendantIds(List<Long> ids) {
    ListMultimap<Long, Long> idsByIssuer = ArrayListMultimap.create();
    tokens.forEach(token -> idsByIssuer.put(token.getIssuerId(), token.getId()));
    keys.forEach(key -> idsByIssuer.put(key.getIssuerId(), key.getId()));
    return ImmutableSet.copyOf(Traverser.<Long>forGraph(idsByIssuer::get).breadthFirst(ids));
  }

  /** The tree must have only adopted credentials. A provisional one ends with its issuer. */
  void removeWithDescendants(CatalogTransaction transaction, List<Long> ids) {
    Set<Long> removedIds = addDescendantIds(ids);
    tokens.stream()
        .filter(token -> removedIds.contains(token.getId()))
        .forEach(token -> transaction.remove(CatalogChange.newBuilder().setToken(token)));
    keys.stream()
        .filter(key -> removedIds.contains(key.getId()))
        .forEach(key -> transaction.remove(CatalogChange.newBuilder().setSshKey(key)));
  }
}
