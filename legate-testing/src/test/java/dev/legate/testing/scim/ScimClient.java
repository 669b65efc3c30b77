package dev.legate.testing.scim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestCluster;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Map;

/**
 * Sends requests as a directory does. A body may quote with apostrophes, and with {@code `} inside
 * them.
 */
record ScimClient(RestClient api, String basePath) {
  static final String ROOT_PATH = "/api/v3/scim/v2";

  static ScimClient create(TestCluster cluster, Endpoint site, String basePath) {
    String token =
        site.api(cluster.admin())
            .post("/api/v3/authorizations", Map.of("scopes", List.of("scim:enterprise")))
            .path("token")
            .asText();
    return new ScimClient(new RestClient(site.url(), token), basePath);
  }

  RestResponse send(String method, String path, String body) {
    String json = body.replace('\'', '"').replace("`", "\\\"");
    return api.send(
        api.newRequest(basePath + path)
            .setHeader("Content-Type", "application/scim+json; charset=utf-8")
            .setHeader("Accept", "application/scim+json")
            .method(method, HttpRequest.BodyPublishers.ofString(json))
            .build());
  }

  JsonNode get(String path) {
    return api.get(basePath + path);
  }

  List<String> findIds(String endpoint, String filter) {
    return get(endpoint + "?filter=" + RestClient.encode(filter))
        .path("Resources")
        .findValuesAsText("id");
  }

  /** Returns the ID of the new resource. */
  String create(String endpoint, String body) {
    RestResponse response = send("POST", endpoint, body).requireSuccess();
    assertThat(response.status()).isEqualTo(201);
    assertThat(response.headers().firstValue("Content-Type").orElseThrow())
        .startsWith("application/scim+json");
    assertThat(response.headers().firstValue("Location"))
        .hasValue(response.json().at("/meta/location").asText());
    return response.json().path("id").asText();
  }

  RestResponse tryPatch(String path, String operations) {
    return send(
        "PATCH",
        path,
        "{'schemas': ['urn:ietf:params:scim:api:messages:2.0:PatchOp'], 'Operations': [%s]}"
            .formatted(operations));
  }

  @CanIgnoreReturnValue
  JsonNode patch(String path, String operations) {
    return tryPatch(path, operations).requireSuccess().json();
  }
}
