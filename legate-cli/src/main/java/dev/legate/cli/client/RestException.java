package dev.legate.cli.client;

import dev.legate.cli.CommandException;

/** The server answered with a status outside 2xx. */
public final class RestException extends CommandException {
  private final transient RestResponse response;

  RestException(RestResponse response) {
    super(
        "%s (HTTP %d from %s)"
            .formatted(response.errorMessage(), response.status(), response.uri().getPath()));
    this.response = response;
  }

  public RestResponse response() {
    return response;
  }

  public int status() {
    return response.status();
  }
}
