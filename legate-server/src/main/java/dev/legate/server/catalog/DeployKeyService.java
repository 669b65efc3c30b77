package dev.legate.server.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.SshKey;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.SshPublicKey;
import dev.legate.server.auth.TokenScope;
import java.util.List;

/** The SSH keys that give access to one project, which its administrators manage. */
public record DeployKeyService(Catalog catalog) {
  public static boolean isReadOnly(SshKey key) {
    return !TokenScope.expandNames(key.getScopesList()).contains(TokenScope.REPO);
  }

  public List<SshKey> listKeys(ProjectAccess access) {
    access.require(Permission.ADMIN);
    return catalog.syncView().listSshKeys(access.projectId());
  }

  SshKey getKey(ProjectAccess access, long id) {
    access.require(Permission.ADMIN);
    return catalog.syncView().requireSshKey(access.projectId(), id);
  }

  @CanIgnoreReturnValue
  public SshKey addKey(
      ProjectAccess access, String title, String publicKey, boolean readOnly, String requestId) {
    access.require(Permission.ADMIN);
    SshKey.Builder key =
        SshPublicKey.parse(publicKey)
            .toCatalogKey(title)
            .setDeployKey(true)
            .setUserId(access.projectId())
            .addScopes((readOnly ? TokenScope.READ_REPO : TokenScope.REPO).toString());
    return getKey(
        access,
        catalog.execute(
            access.toCatalogActor(), CatalogCommand.newBuilder().setAddSshKey(key), requestId));
  }

  public void deleteKey(ProjectAccess access, long id, String requestId) {
    access.require(Permission.ADMIN);
    CredentialId.Builder key = CredentialId.newBuilder().setUserId(access.projectId()).setId(id);
    catalog.execute(
        access.toCatalogActor(), CatalogCommand.newBuilder().setDeleteSshKey(key), requestId);
  }
}
