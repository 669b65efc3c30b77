package dev.legate.testing.history;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Only a failing or full disk may cause status 500. */
final class ServerErrorCheck extends Check {
  /** The second form is stock Git's. */
  private static final Pattern STATUS_500 = Pattern.compile("(HTTP|returned error:) 500\\b");

  private static final Set<Fault.Kind> DISK_ERRORS =
      EnumSet.of(Fault.Kind.FAIL_DISK, Fault.Kind.FILL_DISK);

  /** A fault takes effect shortly before its recorded start, and is undone after its end. */
  private static final long MARGIN_NANOS = Duration.ofSeconds(2).toNanos();

  ServerErrorCheck(History history) {
    super(history);
  }

  static boolean hasStatus500(Operation<?> operation) {
    return STATUS_500.matcher(operation.error()).find();
  }

  @Override
  void run() {
    for (Operation<?> operation : history.operations()) {
      if (hasStatus500(operation) && !overlapsDiskError(operation)) {
        report(Promise.P6, "Status 500 without a disk fault", operation);
      }
    }
  }

  private boolean overlapsDiskError(Operation<?> operation) {
    return history.faults().stream()
        .anyMatch(fault ->
            DISK_ERRORS.contains(fault.kind())
                && fault.startNanos() - MARGIN_NANOS < operation.endNanos()
                && operation.startNanos() < fault.endNanos() + MARGIN_NANOS);
  }
}
