package dev.legate.server.webhook;

import static dev.legate.core.LocalEntries.putValue;
import static dev.legate.core.RefusedException.requireAccepted;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LocalView;
import dev.legate.core.Messages;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Command;
import dev.legate.server.http.Json;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.storage.pack.PurgedIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Removes the text of purged objects from the payloads that were rendered before the purge. A
 * payload does not name the blobs of its {@code diff_hunk}, so each such payload loses that field's
 * text.
 */
public final class PayloadRedactor {
  private PayloadRedactor() {}

  /** Rewrites the stored payloads of all hooks in a project, and returns whether any was due. */
  public static boolean redactStoredPayloads(SiteLog cluster, long projectId) {
    try (ProjectHandle project = cluster.read(projectId)) {
      PurgedIds purgedIds = project.objects().getPurgedIds();
      LocalView local = project.view().local();
      Map<String, Delivery> deliveriesByKey = new LinkedHashMap<>();
      local.scan(
          DeliveryQueue.KEY_PREFIX,
          ScanOrder.ASCENDING,
          (key, value) -> {
            if (key.contains("/" + DeliveryQueue.DELIVERY_SEGMENT)) {
              deliveriesByKey.put(key, Messages.parse(Delivery.parser(), value));
            }
            return true;
          });
      deliveriesByKey.values().removeIf(delivery -> !isOutdated(delivery, purgedIds));
      deliveriesByKey.forEach((key, delivery) ->
          requireAccepted(
              cluster.submit(
                  createRedaction(local, key, delivery, purgedIds)
                      .setProjectId(projectId)
                      .build())));
      return !deliveriesByKey.isEmpty();
    }
  }

  /** Returns the payload that may be shown or sent, even if the stored one is not rewritten yet. */
  static ByteString redactIfOutdated(Delivery delivery, ByteString payload, PurgedIds purgedIds) {
    if (!isOutdated(delivery, purgedIds)) {
      return payload;
    }
    try {
      ObjectNode json = Json.MAPPER.readValue(payload.newInput(), ObjectNode.class);
      ObjectNode original = json.deepCopy();
      listParents(json, "diff_hunk").forEach(comment -> comment.put("diff_hunk", ""));
      listParents(json, "message").stream()
          .filter(commit -> isPurged(commit.path("id"), purgedIds))
          .forEach(commit -> commit.put("message", ""));
      listParents(json, "commit").stream()
          .filter(commit -> isPurged(commit.path("sha"), purgedIds))
          .flatMap(commit -> listParents(commit, "message").stream())
          .forEach(details -> details.put("message", ""));
      return json.equals(original)
          ? payload
          : ByteString.copyFromUtf8(json.put("truncated", true).toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Command.Builder createRedaction(
      LocalView local, String deliveryKey, Delivery delivery, PurgedIds purgedIds) {
    String payloadKey =
        deliveryKey.replace(DeliveryQueue.DELIVERY_SEGMENT, DeliveryQueue.PAYLOAD_SEGMENT);
    ByteString stored = local.find(payloadKey).orElseThrow();
    ByteString payload = redactIfOutdated(delivery, stored, purgedIds);
    Delivery redacted =
        delivery.toBuilder()
            .setPurgeDigest(purgedIds.computeDigest())
            .setPayloadBytes(payload.size())
            .build();
    Command.Builder command = Command.newBuilder();
    command
        .getLocalWriteBuilder()
        .addMutations(
            putValue(deliveryKey, redacted.toByteString())
                .setExpectedValue(delivery.toByteString()));
    if (!payload.equals(stored)) {
      command.getLocalWriteBuilder().addMutations(putValue(payloadKey, payload));
    }
    return command;
  }

  private static boolean isOutdated(Delivery delivery, PurgedIds purgedIds) {
    return !purgedIds.ids().isEmpty() && delivery.getPurgeDigest() != purgedIds.computeDigest();
  }

  private static boolean isPurged(JsonNode id, PurgedIds purgedIds) {
    return ObjectId.isId(id.asText()) && purgedIds.ids().contains(ObjectId.fromString(id.asText()));
  }

  private static List<ObjectNode> listParents(JsonNode json, String fieldName) {
    return json.findParents(fieldName).stream().map(ObjectNode.class::cast).toList();
  }
}
