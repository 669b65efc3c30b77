package dev.legate.server.merge.threeway;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** One value in the base and on both sides of a merge. */
record Versions<T>(T base, T ours, T theirs) {
  static <T> Versions<T> repeat(T value) {
    return new Versions<>(value, value, value);
  }

  T get(Side side) {
    return side == Side.OURS ? ours : theirs;
  }

  Versions<T> with(Side side, T value) {
    return side == Side.OURS
        ? new Versions<>(base, value, theirs)
        : new Versions<>(base, ours, value);
  }

  Versions<T> withBase(T value) {
    return new Versions<>(value, ours, theirs);
  }

  <R> Versions<R> map(Function<T, R> mapper) {
    return new Versions<>(mapper.apply(base), mapper.apply(ours), mapper.apply(theirs));
  }

  List<T> toList() {
    return List.of(base, ours, theirs);
  }

  boolean isUnchanged(Side side) {
    return get(side).equals(base);
  }

  /** Returns the value that differs from the base, or empty if two different values do. */
  Optional<T> chooseChanged() {
    if (ours.equals(base)) {
      return Optional.of(theirs);
    }
    return theirs.equals(base) || theirs.equals(ours) ? Optional.of(ours) : Optional.empty();
  }
}
