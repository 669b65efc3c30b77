package dev.legate.core;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;

/** A request was refused: it has had no effect and never will. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Refusal refusal;

  public RefusedException(Refusal refusal) {
    // A refusal is an expected outcome, so it pays for no stack trace.
    super(refusal.getMessage(), null, false, false);
    this.refusal = refusal;
  }

  public RefusedException(Code code, String message) {
    this(Refusal.newBuilder().setCode(code).setMessage(message).build());
  }

  /** Refuses a command until the evaluating site has acquired {@code scopes}. */
  public static RefusedException forRequiredLeases(List<String> scopes, String message) {
    return new RefusedException(
        Refusal.newBuilder()
            .setCode(Code.LEASE_REQUIRED)
            .setMessage(message)
            .addAllRequiredScopes(scopes)
            .build());
  }

  /** Refuses a command that {@code owner} must evaluate. */
  public static RefusedException forOtherOwner(String subject, String owner) {
    return new RefusedException(
        Refusal.newBuilder()
            .setCode(Code.NOT_OWNER)
            .setMessage("%s is owned by %s".formatted(subject, owner))
            .setSubject(subject)
            .setOwner(owner)
            .build());
  }

  /** Returns {@code result}, or throws its refusal. */
  @CanIgnoreReturnValue
  public static CommandResult requireAccepted(CommandResult result) {
    if (result.hasRefusal()) {
      throw new RefusedException(result.getRefusal());
    }
    return result;
  }

  /** Returns the result of a command that {@code site} refuses for this reason. */
  public CommandResult toResult(String site) {
    return CommandResult.newBuilder().setSite(site).setRefusal(getRefusal()).build();
  }

  public Refusal getRefusal() {
    return refusal;
  }

  public Code getCode() {
    return refusal.getCode();
  }
}
