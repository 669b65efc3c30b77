package dev.legate.storage;

import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectIdRef;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.RefDatabase;
import org.eclipse.jgit.lib.RefRename;
import org.eclipse.jgit.lib.RefUpdate;
import org.eclipse.jgit.lib.ReflogReader;
import org.eclipse.jgit.lib.SymbolicRef;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a project's refs to JGit. Review refs are found by name or under a prefix inside {@code
 * refs/pull/} or {@code refs/changes/}; no wider listing loads them.
 */
final class ProjectRefDatabase extends RefDatabase {
  private final ProjectObjects objects;
  private final RefView refs;
  private final String headTarget;

  ProjectRefDatabase(ProjectObjects objects, RefView refs, String headTarget) {
    this.objects = objects;
    this.refs = refs;
    this.headTarget = headTarget;
  }

  @Override
  public @Nullable Ref exactRef(String name) {
    if (name.equals(Constants.HEAD)) {
      return getHead();
    }
    return refs.find(name).map(ProjectRefDatabase::toRef).orElse(null);
  }

  @Override
  public List<Ref> getRefsByPrefix(String prefix) {
    List<Ref> matches = new ArrayList<>();
    if (Constants.HEAD.startsWith(prefix)) {
      Ref head = getHead();
      if (head.getObjectId() != null) {
        matches.add(head);
      }
    }
    if (RefNames.isReviewRef(prefix)) {
      refs.scanReviewRefs(prefix, state -> matches.add(toRef(state)));
    } else {
      refs.scan(prefix, state -> matches.add(toRef(state)));
    }
    return matches;
  }

  @Override
  @SuppressWarnings("deprecation") // Still abstract in RefDatabase.
  public Map<String, Ref> getRefs(String prefix) {
    Map<String, Ref> refsBySuffix = new LinkedHashMap<>();
    getRefsByPrefix(prefix)
        .forEach(ref -> refsBySuffix.put(ref.getName().substring(prefix.length()), ref));
    return refsBySuffix;
  }

  @Override
  public Ref peel(Ref ref) throws IOException {
    ObjectId id = ref.getObjectId();
    if (ref.isPeeled() || id == null) {
      return ref;
    }
    try (ObjectReader reader = objects.newReader();
        var walk = new RevWalk(reader)) {
      return walk.parseAny(id) instanceof RevTag tag
          ? new ObjectIdRef.PeeledTag(Ref.Storage.PACKED, ref.getName(), id, walk.peel(tag).copy())
          : new ObjectIdRef.PeeledNonTag(Ref.Storage.PACKED, ref.getName(), id);
    }
  }

  @Override
  public boolean isNameConflicting(String name) {
    return refs.findConflictingRef(name).isPresent();
  }

  @Override
  public List<Ref> getAdditionalRefs() {
    return List.of();
  }

  @Override
  public @Nullable ReflogReader getReflogReader(Ref ref) {
    return null;
  }

  @Override
  public RefUpdate newUpdate(String name, boolean detach) {
    throw LegateRepository.newReadOnlyException();
  }

  @Override
  public RefRename newRename(String fromName, String toName) {
    throw LegateRepository.newReadOnlyException();
  }

  @Override
  public void create() {
    throw LegateRepository.newReadOnlyException();
  }

  @Override
  public void close() {}

  private Ref getHead() {
    return new SymbolicRef(
        Constants.HEAD,
        refs.find(headTarget)
            .map(ProjectRefDatabase::toRef)
            .orElseGet(() -> new ObjectIdRef.Unpeeled(Ref.Storage.NEW, headTarget, null)));
  }

  private static Ref toRef(RefState state) {
    String name = state.getName();
    ObjectId id = ObjectId.fromString(state.getObjectId());
    // Branches and review refs point to commits, so peeling them needs no object read.
    return name.startsWith(Constants.R_HEADS) || RefNames.isReviewRef(name)
        ? new ObjectIdRef.PeeledNonTag(Ref.Storage.PACKED, name, id)
        : new ObjectIdRef.Unpeeled(Ref.Storage.PACKED, name, id);
  }
}
