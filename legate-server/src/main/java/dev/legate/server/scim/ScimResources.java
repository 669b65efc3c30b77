package dev.legate.server.scim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import java.util.Optional;
import java.util.stream.Stream;

/** The resources of one SCIM endpoint, for one request. */
interface ScimResources<T> {
  /** Returns, in a stable order, at least the entities that match {@code filter}. */
  Stream<T> streamCandidates(Optional<Filter> filter);

  Optional<T> findEntity(long id);

  /** {@code includesMemberships} adds a user's {@code groups} or a group's {@code members}. */
  ObjectNode renderResource(T entity, boolean includesMemberships);

  T createEntity(ObjectNode resource) throws ScimException;

  /** Changes only what {@code resource} has differently from {@code previous}. */
  T updateEntity(T entity, ObjectNode previous, ObjectNode resource) throws ScimException;

  void deleteEntity(T entity);
}
