package dev.legate.server.scim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.utils.FilterEvaluator;
import dev.legate.server.Fuzzer;
import dev.legate.server.http.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScimFuzzTest {
  private final ObjectNode resource =
      ScimJson.parseObject(
          """
          {"id": "1", "schemas": [], "userName": "a", "active": true, "name": {"givenName": "A"},
           "emails": [{"type": "work", "value": "a@b"}], "members": [{"value": "2"}]}
          """);

  @Test
  void filterIsEvaluatedOrRefused() throws Exception {
    new Fuzzer(
            "userName eq \"a\" and not (active eq false or name.givenName pr)",
            "emails[type eq \"work\"].value eq \"a@b\"",
            "urn:ietf:params:scim:schemas:core:2.0:User:meta.created gt \"2020-01-01T00:00:00Z\"")
        .allowRefusal(ScimException.class)
        .fuzzText(text -> FilterEvaluator.evaluate(ScimPaths.parseFilter(text), resource));
  }

  @Test
  void patchOfAnyPathIsAppliedOrRefused() throws Exception {
    JsonNode values =
        Json.MAPPER.readTree("[\"x\", null, [], {}, [{\"value\": \"2\"}], {\"value\": 3}]");
    Fuzzer paths =
        new Fuzzer(
            "name.givenName",
            "emails[type eq \"work\"].value",
            "members[value eq \"2\"]",
            "members",
            "schemas",
            ScimJson.ENTERPRISE_SCHEMA);
    paths.fuzzText(path -> {
      for (String operation : List.of("add", "replace", "remove")) {
        for (JsonNode value : values) {
          applyTwice(Json.object().put("op", operation).put("path", path).set("value", value));
        }
      }
    });
  }

  /** The second operation meets whatever the first one has left. */
  private void applyTwice(ObjectNode operation) {
    ObjectNode request = Json.object();
    request.putArray("Operations").add(operation).add(operation);
    assertThat(catchThrowable(() -> ScimPatch.applyPatch(resource, request)))
        .satisfiesAnyOf(
            failure -> assertThat(failure).isNull(),
            failure -> assertThat(failure).isInstanceOf(ScimException.class));
  }
}
