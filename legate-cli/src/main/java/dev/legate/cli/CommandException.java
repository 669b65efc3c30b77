package dev.legate.cli;

/** A failure that the user can act on. It is printed as one line, without a stack trace. */
public class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
