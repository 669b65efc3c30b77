# A malformed query parameter was dropped

- **Found by:** An independent tester, which was a model.
- **Symptom:** `?ref=50%` returned the default branch's file. An asset's name was decoded with the charset of its content.
- **Cause:** Javalin's query parser drops what it cannot decode, and uses the body's charset.
- **Fix:** Jetty's strict UTF-8 parser reads the query, and a malformed one gets 400.
- **Test:** `ClientAnswersTest`: `refusesMalformedQuery` and `decodesAssetName…`.
