package dev.legate.cli.transfer.gerrit;

import java.util.Set;

/**
 * The changes that Gerrit does not show to every reader of their project.
 *
 * @param configNumbers those that target {@code refs/meta/config}, which only owners can read
 */
public record HiddenChanges(Set<Integer> privateNumbers, Set<Integer> configNumbers) {
  public static final HiddenChanges NONE = new HiddenChanges(Set.of(), Set.of());

  public boolean contains(int number) {
    return privateNumbers.contains(number) || configNumbers.contains(number);
  }
}
