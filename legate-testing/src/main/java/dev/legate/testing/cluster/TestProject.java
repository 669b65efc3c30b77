package dev.legate.testing.cluster;

/** The name of a project, and the API paths that follow from it. */
public record TestProject(String owner, String name) {
  public String fullName() {
    return owner + "/" + name;
  }

  /** Returns {@code /api/v3/repos/OWNER/NAME} followed by {@code suffix}. */
  public String apiPath(String suffix) {
    return "/api/v3/repos/" + fullName() + suffix;
  }

  /** Returns {@code /api/legate/v1/repos/OWNER/NAME} followed by {@code suffix}. */
  public String legateApiPath(String suffix) {
    return "/api/legate/v1/repos/" + fullName() + suffix;
  }
}
