package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;

import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import java.util.List;

/** An {@code OWNER/NAME} argument. */
public record ProjectName(String owner, String name) {
  public static ProjectName parse(String fullName) {
    List<String> parts = Splitter.on('/').splitToList(fullName);
    if (parts.size() != 2 || parts.contains("")) {
      throw new CommandException("A project is named OWNER/NAME, but the argument is " + fullName);
    }
    return new ProjectName(parts.get(0), parts.get(1));
  }

  public String toApiPath() {
    return "/api/v3/repos/" + encode(owner) + "/" + encode(name);
  }
}
