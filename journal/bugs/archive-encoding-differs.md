# Archives corrupted or skipped `working-tree-encoding`

- **Found by:** An independent tester, which was a model.
- **Symptom:** With `CP949`, a backslash became 0x82. With `IBM-1047`, LF became 0x15. `UCS-4` and `MACINTOSH` stayed UTF-8, without a header.
- **Cause:** Java's charset names and tables differ from those of glibc's iconv, and an unknown name was ignored.
- **Fix:** `TextEncoding` lists the encodings that were compared with iconv, and the characters whose codes differ. Any other file stays
  unconverted, and `X-Legate-Unapplied-Attributes` says so.
- **Fixed:** The header is gone. An archive with such a file, as in EBCDIC or ISO 2022, is refused with 422.
- **Cost:** A file with an encoding is also read before the response begins.
- **Test:** `FileConverterTest.encodesEveryAcceptedCharacterAsIconvDoes`, `resolvesEncodingNameAsIconvDoes` and
  `refusesFileThatItCannotEncodeAsIconvDoes`; `ClientAnswersTest.refusesArchiveThatWouldDifferFromGits`.
