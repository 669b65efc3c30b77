# The command printed another user's escape sequences

- **Found by:** An independent tester, which was a model.
- **Symptom:** `legate review merge` printed a refusal that contained a file name with escape sequences.
- **Cause:** Tables and reviews were filtered, but error messages were not.
- **Fix:** Every error message passes through the same filter.
- **Test:** `TerminalOutputTest`.
