# The suite's concurrent jobs raced to create a directory

- **Found by:** A model that examined a failed CI run. The service had kept only the end of the output, which named the job but no test, so this is the **likely** cause.
- **Symptom:** The job of the server and cluster modules failed, although all cluster tests passed. They had started 58 s after the suite, which is about the time of the build alone. The server module's tests, which take over a minute, can
  therefore not have run.
- **Wrong guess:** An intermittent test of that module. Thirty concurrent runs of all its tests passed, at a load average of 130.
- **Cause:** Seven Maven processes start together, and each ran `jar:jar` on the parent too. That goal checks whether `target/maven-archiver` exists, creates it, and fails if another process has done so in between.
- **Fix:** The jar plugin skips a project without classes, so the jobs write no common file. `scripts/test` also prints the errors of the failed jobs last.
- **Test:** None in the suite. 44 rounds of the seven processes did not show the race. With `strace -e inject=mkdir:delay_enter=4000000`, one of two processes failed with `Failed to create directory` in both of two rounds,
  and neither with the fix.
