package dev.legate.server.scim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.unboundid.scim2.common.types.EnterpriseUserExtension;
import com.unboundid.scim2.common.types.GroupResource;
import com.unboundid.scim2.common.types.UserResource;
import com.unboundid.scim2.common.utils.JsonUtils;
import com.unboundid.scim2.common.utils.SchemaUtils;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.http.Json;
import java.beans.IntrospectionException;
import java.util.List;
import java.util.stream.Stream;

/** The resources that describe this service to a client. */
final class ScimDiscovery {
  private ScimDiscovery() {}

  static ObjectNode renderConfiguration(String baseUrl) {
    ObjectNode configuration =
        createResource("ServiceProviderConfig", baseUrl + "/ServiceProviderConfig");
    configuration.putObject("patch").put("supported", true);
    configuration
        .putObject("filter")
        .put("supported", true)
        .put("maxResults", ScimQuery.MAX_PAGE_SIZE);
    configuration
        .putObject("bulk")
        .put("supported", false)
        .put("maxOperations", 0)
        .put("maxPayloadSize", 0);
    for (String feature : List.of("changePassword", "sort", "etag")) {
      configuration.putObject(feature).put("supported", false);
    }
    configuration
        .putArray("authenticationSchemes")
        .addObject()
        .put("type", "oauthbearertoken")
        .put("name", "Access token")
        .put(
            "description", "A site administrator's access token with the scope " + TokenScope.SCIM);
    return configuration;
  }

  static List<ObjectNode> listResourceTypes(String baseUrl) {
    ObjectNode user = renderResourceType(baseUrl, "User");
    user.putArray("schemaExtensions")
        .addObject()
        .put("schema", ScimJson.ENTERPRISE_SCHEMA)
        .put("required", false);
    return List.of(user, renderResourceType(baseUrl, "Group"));
  }

  static List<ObjectNode> listSchemas(String baseUrl) {
    return Stream.of(UserResource.class, GroupResource.class, EnterpriseUserExtension.class)
        .map(type -> renderSchema(baseUrl, type))
        .toList();
  }

  private static ObjectNode renderSchema(String baseUrl, Class<?> type) {
    try {
      ObjectNode schema = JsonUtils.valueToNode(SchemaUtils.getSchema(type));
      return schema.setAll(
          createResource("Schema", baseUrl + "/Schemas/" + schema.path("id").asText()));
    } catch (IntrospectionException e) {
      throw new IllegalStateException("Cannot describe the schema of " + type, e);
    }
  }

  private static ObjectNode renderResourceType(String baseUrl, String name) {
    return createResource("ResourceType", baseUrl + "/ResourceTypes/" + name)
        .put("id", name)
        .put("name", name)
        .put("endpoint", "/" + name + "s")
        .put("schema", ScimJson.CORE_SCHEMA_PREFIX + name);
  }

  private static ObjectNode createResource(String type, String location) {
    ObjectNode resource = Json.object();
    resource.putArray("schemas").add(ScimJson.CORE_SCHEMA_PREFIX + type);
    resource.putObject("meta").put("resourceType", type).put("location", location);
    return resource;
  }
}
