package dev.legate.core.policy;

import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.ProjectActivity;

/** The site-local summary of a project's recent writes. */
public final class StoredActivity {
  static final String KEY = "federation/activity";

  private StoredActivity() {}

  /** Returns the result of the last saved analysis. */
  public static ProjectActivity readActivity(ProjectView view) {
    return Messages.readLocal(view, KEY, ProjectActivity.parser());
  }
}
