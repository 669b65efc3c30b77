package dev.legate.server.archive;

import com.google.common.base.Splitter;
import dev.legate.server.browse.CommitInfo.Signature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BinaryOperator;
import org.eclipse.jgit.errors.InvalidPatternException;
import org.eclipse.jgit.fnmatch.FileNameMatcher;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevObject;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Names a commit after its nearest tag, as {@code git describe} does. Among the tags of one commit,
 * that prefers the newest annotated one.
 */
final class CommitDescriber {
  private static final int MAX_CANDIDATE_COUNT = 10;
  private static final int MIN_ID_LENGTH = 4;
  private static final long LIGHTWEIGHT_PRIORITY = -1;

  private record Tag(String name, long priority) {}

  private static final class Candidate {
    final String tagName;
    final int bit;
    int distance;

    Candidate(String tagName, int bit, int distance) {
      this.tagName = tagName;
      this.bit = bit;
      this.distance = distance;
    }
  }

  private final List<FileNameMatcher> includedNames = new ArrayList<>();
  private final List<FileNameMatcher> excludedNames = new ArrayList<>();
  private boolean includesLightweightTags;
  private int idLength = Constants.OBJECT_ID_ABBREV_STRING_LENGTH;

  private CommitDescriber() {}

  /** Returns the value of {@code %(describe:options)}, or empty if an option is invalid. */
  static Optional<String> describeCommit(Repository repository, ObjectId commitId, String options)
      throws IOException {
    CommitDescriber describer = new CommitDescriber();
    if (!Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(options)
        .allMatch(describer::setOption)) {
      return Optional.empty();
    }
    try (RevWalk walk = new RevWalk(repository)) {
      walk.setRetainBody(false);
      RevCommit commit = walk.parseCommit(commitId);
      Optional<Candidate> nearest =
          new Search(walk).findNearest(commit, describer.readTags(repository, walk));
      return Optional.of(
          nearest.isEmpty() ? "" : describer.formatName(walk, commit, nearest.get()));
    }
  }

  private boolean setOption(String option) {
    String value = option.substring(option.indexOf('=') + 1);
    if (option.matches("tags(=(?i:true|yes|on|1|false|no|off|0))?")) {
      includesLightweightTags = !value.matches("(?i)false|no|off|0");
    } else if (option.matches("abbrev=\\d{1,9}")) {
      idLength = Integer.parseInt(value);
    } else if (option.matches("(match|exclude)=.+")) {
      try {
        (option.startsWith("match") ? includedNames : excludedNames)
            .add(new FileNameMatcher(value, null));
      } catch (InvalidPatternException _) {
        return false;
      }
    } else {
      return false;
    }
    return true;
  }

  /** Returns the preferred tag of each object. */
  private Map<RevObject, Tag> readTags(Repository repository, RevWalk walk) throws IOException {
    Map<RevObject, Tag> tags = new HashMap<>();
    for (Ref ref : repository.getRefDatabase().getRefsByPrefix(Constants.R_TAGS)) {
      String name = ref.getName().substring(Constants.R_TAGS.length());
      RevObject object = walk.parseAny(ref.getObjectId());
      if ((includesLightweightTags || object instanceof RevTag)
          && (includedNames.isEmpty() || matchesAny(includedNames, name))
          && !matchesAny(excludedNames, name)) {
        tags.merge(
            walk.peel(object),
            new Tag(name, readPriority(walk, object)),
            BinaryOperator.maxBy(Comparator.comparingLong(Tag::priority)));
      }
    }
    return tags;
  }

  private static long readPriority(RevWalk walk, RevObject object) throws IOException {
    if (!(object instanceof RevTag)) {
      return LIGHTWEIGHT_PRIORITY;
    }
    byte[] raw = walk.getObjectReader().open(object).getCachedBytes();
    return Signature.parse(raw, RawParseUtils.tagger(raw, 0)).time().getEpochSecond();
  }

  private static boolean matchesAny(List<FileNameMatcher> matchers, String name) {
    for (FileNameMatcher matcher : matchers) {
      matcher.reset();
      matcher.append(name);
      if (matcher.isMatch()) {
        return true;
      }
    }
    return false;
  }

  private String formatName(RevWalk walk, RevCommit commit, Candidate nearest) throws IOException {
    if (nearest.distance == 0 || idLength == 0) {
      return nearest.tagName;
    }
    int length = Math.clamp(idLength, MIN_ID_LENGTH, Constants.OBJECT_ID_STRING_LENGTH);
    String abbreviation = walk.getObjectReader().abbreviate(commit, length).name();
    return nearest.tagName + "-" + nearest.distance + "-g" + abbreviation;
  }

  /** Visits commits in Git's order, on which distances depend if commit times do not rise. */
  private static final class Search {
    private record Entry(RevCommit commit, int index) {}

    private final RevWalk walk;
    private final List<Candidate> candidates = new ArrayList<>();

    /** Has the bits of the candidates that are known to reach each commit. */
    private final Map<RevCommit, Integer> masks = new HashMap<>();

    private final Queue<Entry> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(
                    (Entry entry) -> -Integer.toUnsignedLong(entry.commit().getCommitTime()))
                .thenComparingInt(Entry::index));

    Search(RevWalk walk) {
      this.walk = walk;
    }

    Optional<Candidate> findNearest(RevCommit start, Map<RevObject, Tag> tags) throws IOException {
      masks.put(start, 0);
      queue.add(new Entry(start, 0));
      while (!tags.isEmpty() && !queue.isEmpty() && !isQueueCovered()) {
        RevCommit commit = queue.element().commit();
        Tag tag = tags.get(commit);
        if (tag != null) {
          if (candidates.size() == MAX_CANDIDATE_COUNT) {
            break;
          }
          candidates.add(
              new Candidate(tag.name(), 1 << candidates.size(), masks.size() - queue.size()));
          masks.put(commit, getMask(commit) | candidates.getLast().bit);
        }
        visitNext();
      }
      Optional<Candidate> nearest =
          candidates.stream().min(Comparator.comparingInt(candidate -> candidate.distance));
      candidates.retainAll(nearest.stream().toList());
      while (nearest.isPresent() && !isQueueCovered()) {
        visitNext();
      }
      return nearest;
    }

    /** Returns whether all candidates reach the remaining commits, so that no distance changes. */
    private boolean isQueueCovered() {
      int bits = candidates.stream().mapToInt(candidate -> candidate.bit).sum();
      return bits != 0 && queue.stream().allMatch(next -> (getMask(next.commit()) & bits) == bits);
    }

    private void visitNext() throws IOException {
      RevCommit commit = queue.remove().commit();
      int mask = getMask(commit);
      for (Candidate candidate : candidates) {
        candidate.distance += (mask & candidate.bit) == 0 ? 1 : 0;
      }
      for (RevCommit parent : commit.getParents()) {
        if (masks.put(parent, getMask(parent) | mask) == null) {
          queue.add(new Entry(walk.parseCommit(parent), masks.size()));
        }
      }
    }

    private int getMask(RevCommit commit) {
      return masks.getOrDefault(commit, 0);
    }
  }
}
