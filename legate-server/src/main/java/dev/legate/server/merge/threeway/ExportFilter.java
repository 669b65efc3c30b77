package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/** Omits the files and directories of a tree that have the attribute {@code export-ignore}. */
public final class ExportFilter extends TreeFilter {
  private final Attributes attributes;

  public ExportFilter(ObjectReader reader, ObjectId treeId) {
    this.attributes = new Attributes(reader, treeId, new MergeBudget(reader));
  }

  @Override
  public boolean include(TreeWalk walk) throws IOException {
    String path = new String(walk.getRawPath(), ISO_8859_1) + (walk.isSubtree() ? "/" : "");
    return !attributes.getValue(path, "export-ignore").equals(Attributes.SET);
  }

  @Override
  public boolean shouldBeRecursive() {
    return false;
  }

  @Override
  public TreeFilter clone() {
    return this;
  }
}
