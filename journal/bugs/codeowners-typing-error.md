# A CODEOWNERS pattern with a typing error waived its approval

- **Found by:** A tester, which was a model.
- **Symptom:** With `"src/" @carol` or `*.c;*.h @carol`, a change of `src/main.c` needed no approval of Carol.
- **Cause:** The parser took each character literally that [the earlier fix](codeowners-line-matches-nothing.md) had not listed.
- **Fix:** Quotation marks, `;`, a final `:`, `~/`, the anchors of a regular expression, and invisible or full-width characters make the line
  invalid, unless they are escaped. It then blocks merges with its number.
- **Rejected:** Refusing every pattern that matches no file. A line for a directory that is yet to be created, or was deleted, is valid, and
  cannot be told from a misspelled name such as `scr/`.
- **Test:** `CodeOwnersTest.patternWithATypingErrorIsAnError`, seen to fail.
- **Cost:** A name with such a character needs a backslash.
