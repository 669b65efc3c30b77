package dev.legate.federation;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalView;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.stream.LogView;
import dev.legate.federation.site.LocalSite;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Deduplicates site-local writes, which have no record to hold their request ID. The ID commits
 * with the write, and stays for at least {@code cluster.payloadRetention}.
 */
public final class RepeatableWrites {
  private static final String ID_PREFIX = "request/id/";
  private static final String TIME_PREFIX = "request/time/";
  private static final int MAX_DELETIONS_PER_WRITE = 32;

  private RepeatableWrites() {}

  public static boolean isApplied(LocalView local, String requestId) {
    return local.find(ID_PREFIX + requestId).isPresent();
  }

  private static boolean isApplied(LocalSite site, long projectId, String requestId) {
    return projectId == ProjectView.CATALOG_ID
        ? isApplied(site.cluster().syncCatalog().local(), requestId)
        : site.read(projectId, view -> isApplied(view.local(), requestId));
  }

  /** Submits a local write. A repeat of an applied one is accepted and has no effect. */
  public static CommandResult submitOnce(LocalSite site, Command command) {
    String requestId = command.getRequestId();
    if (!RepeatableIds.isRepeatable(requestId)) {
      return site.cluster().submit(command);
    }
    long projectId = command.getProjectId();

    LocalMutation entry = LocalMutation.newBuilder().setValue(command.getRequestIdBytes()).build();
    Command.Builder guarded = command.toBuilder();
    guarded
        .getLocalWriteBuilder()
        .addMutations(
            entry.toBuilder().setKey(ID_PREFIX + requestId).setExpectedValue(ByteString.EMPTY))
        .addMutations(entry.toBuilder().setKey(formatTimePrefix(site.clock().millis()) + requestId))
        .addAllMutations(site.readStale(projectId, RepeatableWrites::listExpirations));
    CommandResult result = site.cluster().submit(guarded.build());
    return result.hasRefusal()
            && result.getRefusal().getCode() == Code.CONFLICT
            && isApplied(site, projectId, requestId)
        ? result.toBuilder().clearRefusal().build()
        : result;
  }

  private static List<LocalMutation> listExpirations(ProjectView view) {
    // An ID expires once that of a later record has.
    LogView log = view.log();
    String cutoffKey =
        formatTimePrefix(
            log.find(log.state().getPayloadTrimmedPosition())
                .map(logged -> logged.record().getTimeMillis())
                .orElse(0L));
    List<String> keys = new ArrayList<>();
    view.local()
        .scan(
            TIME_PREFIX,
            ScanOrder.ASCENDING,
            (key, requestId) ->
                key.compareTo(cutoffKey) < 0
                    && keys.addAll(List.of(key, ID_PREFIX + requestId.toStringUtf8()))
                    && keys.size() < MAX_DELETIONS_PER_WRITE);
    return keys.stream().map(key -> LocalMutation.newBuilder().setKey(key).build()).toList();
  }

  private static String formatTimePrefix(long timeMillis) {
    return TIME_PREFIX + HexFormat.of().toHexDigits(timeMillis) + "/";
  }
}
