package dev.legate.storage;

import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.ref.RefView;
import org.eclipse.jgit.attributes.AttributesNode;
import org.eclipse.jgit.attributes.AttributesNodeProvider;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectDatabase;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.RefDatabase;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.lib.RepositoryBuilder;
import org.eclipse.jgit.lib.StoredConfig;

/** A read-only JGit view of one project. It is cheap to create and holds no resources. */
public final class LegateRepository extends Repository {
  private final long projectId;
  private final ObjectDatabase objectDatabase;
  private final RefDatabase refDatabase;
  private final StoredConfig config = new MemoryConfig();

  /** Creates a view whose HEAD points to {@code defaultBranch}, a name without "refs/heads/". */
  public LegateRepository(ProjectObjects objects, ProjectView view, String defaultBranch) {
    this(objects, view.projectId(), view.refs(), defaultBranch);
  }

  /** Creates a view with the refs that the user of {@code aliases} sees. */
  public LegateRepository(ProjectObjects objects, AliasView aliases, String defaultBranch) {
    this(objects, aliases.view().projectId(), aliases.refs(), defaultBranch);
  }

  private LegateRepository(
      ProjectObjects objects, long projectId, RefView refs, String defaultBranch) {
    super(new RepositoryBuilder());
    this.projectId = projectId;
    this.objectDatabase = new ReadOnlyObjectDatabase(objects);
    this.refDatabase = new ProjectRefDatabase(objects, refs, Constants.R_HEADS + defaultBranch);
  }

  @Override
  public String getIdentifier() {
    return "project-" + projectId;
  }

  @Override
  public ObjectDatabase getObjectDatabase() {
    return objectDatabase;
  }

  @Override
  public RefDatabase getRefDatabase() {
    return refDatabase;
  }

  @Override
  public StoredConfig getConfig() {
    return config;
  }

  @Override
  public AttributesNodeProvider createAttributesNodeProvider() {
    return new AttributesNodeProvider() {
      @Override
      public AttributesNode getInfoAttributesNode() {
        return new AttributesNode();
      }

      @Override
      public AttributesNode getGlobalAttributesNode() {
        return new AttributesNode();
      }
    };
  }

  @Override
  public void create(boolean bare) {
    throw newReadOnlyException();
  }

  @Override
  public void scanForRepoChanges() {}

  @Override
  public void notifyIndexChanged(boolean internal) {}

  static UnsupportedOperationException newReadOnlyException() {
    return new UnsupportedOperationException("A project changes only through commands");
  }

  private static final class ReadOnlyObjectDatabase extends ObjectDatabase {
    private final ProjectObjects objects;

    ReadOnlyObjectDatabase(ProjectObjects objects) {
      this.objects = objects;
    }

    @Override
    public ObjectReader newReader() {
      return objects.newReader();
    }

    @Override
    public ObjectInserter newInserter() {
      throw newReadOnlyException();
    }

    /** Returns JGit's value for an unknown count. */
    @Override
    public long getApproximateObjectCount() {
      return -1;
    }

    @Override
    public void close() {}
  }

  private static final class MemoryConfig extends StoredConfig {
    @Override
    public void load() {}

    @Override
    public void save() {}
  }
}
