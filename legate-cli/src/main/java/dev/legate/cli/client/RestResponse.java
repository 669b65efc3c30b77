package dev.legate.cli.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.legate.cli.CommandException;
import java.net.URI;
import java.net.http.HttpHeaders;

/** A complete HTTP response of any status. */
public record RestResponse(URI uri, int status, HttpHeaders headers, String body) {
  public boolean isSuccessful() {
    return status / 100 == 2;
  }

  /** Returns this response, or throws {@link RestException} if its status is outside 2xx. */
  public RestResponse requireSuccess() {
    if (!isSuccessful()) {
      throw new RestException(this);
    }
    return this;
  }

  /** Parses the body. An empty body is a missing node. */
  public JsonNode json() {
    try {
      return RestClient.JSON.readTree(body);
    } catch (JsonProcessingException e) {
      throw new CommandException(
          "The response of %s (HTTP %d) is not JSON".formatted(uri, status), e);
    }
  }

  /** Returns the {@code code} of an error, such as {@code site_disconnected}, or "". */
  public String errorCode() {
    return parseError().path("code").asText();
  }

  public String errorMessage() {
    return parseError().path("message").asText(body.lines().findFirst().orElse("Request failed"));
  }

  private JsonNode parseError() {
    boolean isJson = headers.firstValue("Content-Type").orElse("").contains("json");
    return isJson ? json() : MissingNode.getInstance();
  }
}
