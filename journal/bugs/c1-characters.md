# Control characters above ASCII hid a refusal, or reached the terminal

- **Found by:** An independent tester, which was a model.
- **Symptom:** For a branch name with U+009B, Git printed only "remote failed to report status". `--json` printed such characters of
  users' text raw, which some terminals execute.
- **Cause:** The status report replaced the character in the name, by which Git finds the ref. JSON needs escapes only below U+0020.
- **Fix:** The report repeats the client's name. `--json` escapes U+007F to U+009F too.
- **Test:** `ReviewCommandTest.reportsRefusalOfBranchNameWithControlCharacter` and `escapesControlCharactersInJson`.
