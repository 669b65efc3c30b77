# `recover-admin` fails after the 21st restore

**Found by** a model.

**Symptom.** A primary that has used all its incarnations serves only reads. If no administrator has a token, `recover-admin` is refused
with "cannot write after more than 20 restores", so nobody can export the projects that they cannot read already.

**Cause.** A token is a catalog record with an ID, and such a site has no IDs left.

**No fix was tried.** It needs a second kind of token outside the catalog, with its own authentication, expiry and revocation.

**Test.** `RestoreCountTest.recoverAdminIssuesATokenBeyondTheRestoreLimit`, which is expected to fail.

**Fixed.** A site has 210 incarnations instead of 20. The last one still cannot be followed. See `IncarnationTest`.
