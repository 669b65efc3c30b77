# Without a UTF-8 locale, the command stored corrupted text

- **Found by:** An independent tester, which was a model.
- **Symptom:** Each non-ASCII byte of a comment became U+FFFD, and the command exited with 0.
- **Cause:** The JVM decodes arguments in the locale's charset.
- **Fix:** The command refuses an argument with a replacement character, and names a locale that works.
- **Test:** `ClientAnswersTest.refusesArgumentThatTheLocaleCannotDecode`.
