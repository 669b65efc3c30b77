# An export during a drain wrote reviews twice

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** `reviews.json` had 420 entries for 400 reviews.
- **Cause:** Lists are paged by offset, and a review that arrives with an earlier creation time shifts the later pages.
- **Fix:** The export keeps one entry for each number or ID.
- **Test:** `ExportCommandTest`, seen to fail.
- **Limit:** If a review has more than 100 comments, the deletion of one between two pages still makes the export skip another.
