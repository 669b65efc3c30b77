# Not a bug: a site that was added but never started blocks protected merges

- **Found by:** A model.
- **Symptom:** After `site add`, merges to protected branches are refused until the new site connects or is retired.
- **Why it stays:** The primary cannot tell from its state that the site has acknowledged no write. A site serves a project as soon as it
  has applied it, and the link can fail before its acknowledgement returns. The primary's cursor is then the same as for a site that never
  started, although a failing status or a veto may exist there. A proof needs a durable mark before the first transmission. Existing data
  has no such mark, and a restore or a rollback could lose it, so its absence would be a guess.
- **Change:** The refusal names the remedies: start the site, or run `legate site retire`.
- **Test:** `StatusOrderTest` covers the refusal for a disconnected site. None covers one that never started.
