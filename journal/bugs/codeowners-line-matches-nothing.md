# A CODEOWNERS line that could match nothing waived its approval

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** With `*.[ch] @carol`, a change of `main.c` merged without Carol. `*.{c,h}`, `./src/` and a line of owners without a pattern had the
  same effect.
- **Cause:** The parser took each of these literally.
- **Fix:** An unescaped `[`, `,` or `|`, a backslash before a letter or digit, a segment `.` or `..`, and a pattern in the form of an owner make the
  line invalid. It then blocks merges with its number.
- **Rejected:** Matching both as a class and literally. The last matching line wins, so matching too much also waives an approval.
- **Test:** `CodeOwnersTest.lineThatCannotMatchItsFilesIsAnError`, seen to fail.
- **Cost:** A literal name such as `app/[id]/` now needs a backslash.
