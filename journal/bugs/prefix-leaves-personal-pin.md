# A prefix below a personal pin ends at another site after promotions

- **Found by:** `FailoverHistoryTest`, in one run, in two of its projects.
- **Symptom:** After four promotions, `refs/heads/USER/plain-*` belongs to Frankfurt, although `refs/heads/USER` is pinned to Bangalore. The run had no
  other violation. New branches there would be provisional instead of owned.
- **Cause:** Colleagues created branches under the user's name, so the primary learned the prefix and gave it a row at its current owner, as it does so that
  a prefix stays when `refs/heads` moves. If that owner was the primary, the row named the role and left with it. A directed test shows two ways: the pinned
  site is the primary, or it is sealed, so that its pin reads as absent.
- **Fixed:** Below a pin, also a sealed site's, a prefix gets no row at its current owner. It then moves with the pin. Returning such rows at an admission was
  rejected, because a row does not say whether an administrator set it.
- **Test:** `CreationScopesTest` has both ways. `FailoverHistoryTest` no longer skips the violation.
