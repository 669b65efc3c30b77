# Open: a prefix below a personal pin ends at another site after promotions

- **Found by:** `FailoverHistoryTest`, in one run, in two of its projects.
- **Symptom:** After four promotions, `refs/heads/USER/plain-*` belongs to Frankfurt, although `refs/heads/USER` is pinned to Bangalore. The run had no
  other violation. New branches there would be provisional instead of owned.
- **Cause:** Undiagnosed. The prefix may have been learned while Bangalore was the primary, so that its row names the role and follows it. `Placement`
  returns only a pin's own scope. If that is the cause, either the rows below a pin must return too, or the checker must expect this.
- **Test:** `FailoverHistoryTest` counts as skipped if exactly this violation occurs, and fails for any other. That was added after the test had failed, and
  nobody else has checked it.
