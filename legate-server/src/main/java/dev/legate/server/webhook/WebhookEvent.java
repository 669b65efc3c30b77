package dev.legate.server.webhook;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.server.catalog.GitHubJson;
import java.io.IOException;
import java.util.List;

/**
 * One event.
 *
 * @param key identifies the event among those of its project with the same {@code name}
 * @param payload lacks the {@code repository} and {@code sender} that all events have
 */
public record WebhookEvent(String name, String key, Payload payload) {
  WebhookEvent markRebuilt() {
    return new WebhookEvent(name, key, fields -> payload.putFields(fields.put("rebuilt", true)));
  }

  /** Defers the rendering, because one record can have more events than fit in memory. */
  public interface Payload {
    /** Starts with the fields that need no Git object, which are sent even if the rest fails. */
    void putFields(ObjectNode payload) throws IOException;
  }

  /** Translates one kind of change into events. */
  public interface Source {
    /**
     * Returns the events of {@code record}, which {@code handle} has applied. Their number and
     * order depend only on the record, so an index into the list identifies a delivery.
     */
    List<WebhookEvent> createEvents(
        GitHubJson json, Project project, ProjectHandle handle, ProjectRecord record);
  }
}
