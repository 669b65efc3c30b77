package dev.legate.core.number;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.InvariantViolationException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.NumberChange;
import dev.legate.core.proto.NumberCursor;
import dev.legate.core.proto.NumberRange;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import java.util.List;
import java.util.function.Consumer;

/**
 * Review numbers. The primary takes its own from a cursor and grants blocks to replicas from the
 * same cursor, which never moves back.
 *
 * <p>Each incarnation of a primary has its own {@link NumberSpan}, so a promoted site cannot repeat
 * a number that it never received.
 */
public final class ReviewNumbers {
  /** The reserve of a replica in a project with no history. */
  public static final int MINIMUM_RESERVE = 20;

  private static final String SUBJECT = "the review number cursor";

  private ReviewNumbers() {}

  /** Returns the count of unused numbers in the site's ordinary blocks. */
  public static int countReserved(SiteState site) {
    return site.getReservedNumbersList().stream().mapToInt(ReviewNumbers::countNumbers).sum();
  }

  public static int countNumbers(NumberRange range) {
    return range.getEnd() - range.getStart();
  }

  public static boolean hasNumbers(SiteState site) {
    return countReserved(site) > 0 || countNumbers(site.getOverflowNumbers()) > 0;
  }

  public static boolean isOverflow(int number) {
    return number >= NumberSpan.containing(number).overflowStart();
  }

  /** Returns the cursor with which an incarnation of the primary starts. */
  public static NumberCursor restartCursor(NumberCursor cursor, NumberSpan span) {
    NumberCursor.Builder restarted =
        cursor.toBuilder().setNextNumber(span.start()).setNextOverflowNumber(span.overflowStart());
    cursor.getLaterSkippedThroughList().forEach(number -> advanceCursor(restarted, number));
    return restarted.build();
  }

  /** Identifies the range of {@code number}: the ordinary or the overflow part of one span. */
  public static int getRangeIndex(int number) {
    return NumberSpan.containing(number).index() * 2 + (isOverflow(number) ? 1 : 0);
  }

  /** Tops a replica's reserve up to {@code count}, and replaces a missing overflow block. */
  public static void reserve(CommandContext context, String siteName, int count) {
    context.requirePrimary(SUBJECT);
    SiteState site = context.requireSite(siteName);
    if (!siteName.equals(context.site())) {
      grantBlocks(context, site, count);
    }
  }

  /** Gives the primary the reserve of a replica, which it is about to become. */
  public static void reserveForFormerPrimary(CommandContext context, int count) {
    grantBlocks(context, context.requireSite(context.site()), count);
  }

  /** Returns whether {@code cursor} is in the span of a promoted site. */
  public static boolean isLong(NumberCursor cursor) {
    return NumberSpan.containing(cursor.getNextNumber()).isOfPromotion();
  }

  /**
   * Returns to the short numbers at {@code cursor}, with which their last primary has stopped for
   * good. Only that site knows how many it had issued.
   */
  public static void resumeShortNumbers(CommandContext context, NumberCursor cursor) {
    context.requirePrimary(SUBJECT);
    NumberCursor current = context.view().state().getNumberCursor();
    if (!isLong(current) || isLong(cursor)) {
      return;
    }
    SiteState self = context.requireSite(context.site());
    emit(context, self, NumberChange.newBuilder().setResumed(cursor));
    // This takes the long numbers from the replicas' reserves, and tops those up.
    skipThrough(context, NumberSpan.containing(current.getNextNumber()).overflowStart() - 1);
  }

  private static void grantBlocks(CommandContext context, SiteState site, int count) {
    int start = context.view().state().getNumberCursor().getNextNumber();
    int missingCount =
        Math.min(count - countReserved(site), NumberSpan.containing(start).overflowStart() - start);
    if (missingCount > 0) {
      emit(context, site, NumberChange.newBuilder().setGranted(createRange(start, missingCount)));
    }
    grantOverflowIfMissing(context, site);
  }

  /** Applies a restore of a format before 6, which granted the new blocks in advance. */
  public static void activateBlocks(SiteState.Builder site) {
    List<SiteState> successors = List.copyOf(site.getSuccessorsList());
    // The lost incarnation may have used any number in its blocks.
    site.clearReservedNumbers().clearOverflowNumbers().clearSuccessors();
    for (SiteState successor : successors) {
      if (successor.getIncarnation() == site.getIncarnation()) {
        site.mergeFrom(successor);
      } else if (successor.getIncarnation() > site.getIncarnation()) {
        site.addSuccessors(successor);
      }
    }
  }

  /** Never issues the numbers up to {@code number} in its {@linkplain #getRangeIndex range}. */
  public static void skipThrough(CommandContext context, int number) {
    context.requirePrimary(SUBJECT);
    if (number < 0 || number >= NumberSpan.LIMIT) {
      throw new RefusedException(
          Code.INVALID,
          "imported review number %d is not between 0 and %d"
              .formatted(number, NumberSpan.LIMIT - 1));
    }
    if (!isSkipped(context.view().state().getNumberCursor(), number)) {
      emit(
          context,
          context.requireSite(context.site()),
          NumberChange.newBuilder().setSkippedThrough(number));
      for (SiteState site : context.view().state().getSitesList()) {
        if (!site.getRetired()) {
          reserve(context, site.getName(), MINIMUM_RESERVE);
        }
      }
    }
  }

  public static int consumeNext(CommandContext context) {
    ProjectView view = context.view();
    if (view.isPrimary() && isOverflow(view.state().getNumberCursor().getNextNumber())) {
      grantOverflowIfMissing(context, context.requireSite(context.site()));
    }
    SiteState site = context.requireSite(context.site());
    int nextNumber = view.state().getNumberCursor().getNextNumber();
    int number;
    if (view.isPrimary() && !isOverflow(nextNumber)) {
      number = nextNumber;
    } else if (site.getReservedNumbersCount() > 0) {
      number = site.getReservedNumbers(0).getStart();
    } else if (countNumbers(site.getOverflowNumbers()) > 0) {
      number = site.getOverflowNumbers().getStart();
    } else {
      throw new RefusedException(
          Refusal.newBuilder()
              .setCode(Code.NUMBERS_EXHAUSTED)
              .setOwner(view.state().getPrimary())
              .setMessage(
                  "%s has no review numbers until %s grants a block"
                      .formatted(site.getName(), view.state().getPrimary()))
              .build());
    }
    emit(context, site, NumberChange.newBuilder().setConsumed(number));
    return number;
  }

  public static void apply(ChangeContext context, NumberChange change) {
    if (!change.hasConsumed()) {
      context.checkFromPrimary("a number block");
    }
    NumberCursor cursor = context.view().state().getNumberCursor();
    switch (change.getKindCase()) {
      case CONSUMED -> applyConsumption(context, change.getConsumed());
      case GRANTED -> {
        applyGrant(
            context,
            change,
            change.getGranted(),
            cursor.getNextNumber(),
            site -> site.addReservedNumbers(change.getGranted()));
        context.updateCounters(
            state -> state.getNumberCursorBuilder().setNextNumber(change.getGranted().getEnd()));
      }
      case OVERFLOW_GRANTED -> {
        applyGrant(
            context,
            change,
            change.getOverflowGranted(),
            cursor.getNextOverflowNumber(),
            site -> site.setOverflowNumbers(change.getOverflowGranted()));
        context.updateCounters(state ->
            state
                .getNumberCursorBuilder()
                .setNextOverflowNumber(change.getOverflowGranted().getEnd()));
      }
      case SKIPPED_THROUGH ->
          context.updateCounters(state -> applySkip(state, change.getSkippedThrough()));
      case RESUMED ->
          context.updateCounters(
              state -> applyResumption(state.getNumberCursorBuilder(), change.getResumed()));
      case KIND_NOT_SET -> throw new InvariantViolationException("unknown kind of number change");
    }
  }

  private static void applyResumption(NumberCursor.Builder cursor, NumberCursor resumed) {
    cursor
        .setNextNumber(resumed.getNextNumber())
        .setNextOverflowNumber(resumed.getNextOverflowNumber());
    // An import can have followed the promotion.
    advanceCursor(cursor, cursor.getSkippedThrough());
    List.copyOf(cursor.getLaterSkippedThroughList())
        .forEach(number -> advanceCursor(cursor, number));
  }

  private static void applySkip(ProjectState.Builder state, int number) {
    NumberCursor.Builder cursor = state.getNumberCursorBuilder();
    if (getRangeIndex(number) == 0) {
      cursor.setSkippedThrough(number);
    } else {
      List<Integer> others =
          cursor.getLaterSkippedThroughList().stream()
              .filter(other -> getRangeIndex(other) != getRangeIndex(number))
              .toList();
      cursor
          .clearLaterSkippedThrough()
          .addAllLaterSkippedThrough(others)
          .addLaterSkippedThrough(number);
    }
    advanceCursor(cursor, number);
    for (SiteState.Builder site : state.getSitesBuilderList()) {
      dropBlocksThrough(site, number);
      site.getSuccessorsBuilderList().forEach(successor -> dropBlocksThrough(successor, number));
    }
  }

  private static void advanceCursor(NumberCursor.Builder cursor, int skipped) {
    if (!isOverflow(skipped) && coversNumber(skipped, cursor.getNextNumber())) {
      cursor.setNextNumber(skipped + 1);
    } else if (isOverflow(skipped) && coversNumber(skipped, cursor.getNextOverflowNumber())) {
      // Aligned blocks end with their span.
      NumberSpan span = NumberSpan.containing(skipped);
      int blockSize = span.getOverflowBlockSize();
      cursor.setNextOverflowNumber(
          skipped + blockSize - (skipped - span.overflowStart()) % blockSize);
    }
  }

  private static boolean isSkipped(NumberCursor cursor, int number) {
    return number <= cursor.getSkippedThrough()
        || cursor.getLaterSkippedThroughList().stream()
            .anyMatch(last -> coversNumber(last, number));
  }

  /** Returns whether skipping through {@code last} skips {@code number}. */
  private static boolean coversNumber(int last, int number) {
    return number <= last && getRangeIndex(number) == getRangeIndex(last);
  }

  private static void applyGrant(
      ChangeContext context,
      NumberChange change,
      NumberRange block,
      int expectedStart,
      Consumer<SiteState.Builder> addBlock) {
    checkInvariant(
        block.getStart() == expectedStart,
        "a block starts at %d, but the cursor is at %d",
        block.getStart(),
        expectedStart);
    context.updateSite(
        change.getSite(),
        site -> {
          // Before format 6, a restored replica changed its incarnation concurrently with grants.
          if (site.getIncarnation() == change.getSiteIncarnation()) {
            addBlock.accept(site);
          } else if (site.getIncarnation() < change.getSiteIncarnation()) {
            addBlock.accept(getOrAddSuccessor(site, change.getSiteIncarnation()));
          }
        });
  }

  private static SiteState.Builder getOrAddSuccessor(SiteState.Builder site, int incarnation) {
    return site.getSuccessorsBuilderList().stream()
        .filter(successor -> successor.getIncarnation() == incarnation)
        .findFirst()
        .orElseGet(
            () -> site.addSuccessorsBuilder().setName(site.getName()).setIncarnation(incarnation));
  }

  private static void applyConsumption(ChangeContext context, int number) {
    String origin = context.record().getOrigin();
    ProjectState project = context.view().state();
    if (origin.equals(project.getPrimary())
        && number == project.getNumberCursor().getNextNumber()
        && !isOverflow(number)) {
      context.updateCounters(state -> state.getNumberCursorBuilder().setNextNumber(number + 1));
      return;
    }
    context.updateSite(
        origin,
        site -> {
          if (site.getReservedNumbersCount() > 0
              && site.getReservedNumbers(0).getStart() == number) {
            dropReservedThrough(site, number);
          } else if (countNumbers(site.getOverflowNumbers()) > 0
              && site.getOverflowNumbers().getStart() == number) {
            site.getOverflowNumbersBuilder().setStart(number + 1);
          } else {
            // The replica may have used the number before it learned of an import.
            checkInvariant(
                isSkipped(project.getNumberCursor(), number),
                "%s used review number %d, which is not next in its blocks",
                origin,
                number);
          }
        });
  }

  private static void dropBlocksThrough(SiteState.Builder site, int last) {
    dropReservedThrough(site, last);
    if (site.hasOverflowNumbers()) {
      site.setOverflowNumbers(dropThrough(site.getOverflowNumbers(), last));
    }
  }

  private static NumberRange dropThrough(NumberRange block, int last) {
    return coversNumber(last, block.getStart())
        ? block.toBuilder().setStart(Math.min(last + 1, block.getEnd())).build()
        : block;
  }

  private static void dropReservedThrough(SiteState.Builder site, int number) {
    List<NumberRange> remaining =
        site.getReservedNumbersList().stream()
            .map(range -> dropThrough(range, number))
            .filter(range -> countNumbers(range) > 0)
            .toList();
    site.clearReservedNumbers().addAllReservedNumbers(remaining);
  }

  private static void grantOverflowIfMissing(CommandContext context, SiteState site) {
    int start = context.view().state().getNumberCursor().getNextOverflowNumber();
    if (countNumbers(site.getOverflowNumbers()) == 0 && isOverflow(start)) {
      emit(
          context,
          site,
          NumberChange.newBuilder()
              .setOverflowGranted(
                  createRange(start, NumberSpan.containing(start).getOverflowBlockSize())));
    }
  }

  private static NumberRange createRange(int start, int count) {
    return NumberRange.newBuilder().setStart(start).setEnd(start + count).build();
  }

  private static void emit(CommandContext context, SiteState site, NumberChange.Builder change) {
    context.emit(
        Change.newBuilder()
            .setNumbers(change.setSite(site.getName()).setSiteIncarnation(site.getIncarnation())));
  }
}
