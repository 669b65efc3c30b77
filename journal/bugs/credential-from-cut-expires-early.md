# A key or token that a provisional token creates expires after seven days

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user creates a token for 90 days at the replica, and with it an SSH key and a token for 60 days. The primary adopts the first
with its 90 days, and the others with 7.

**Cause.** `UserService` reads the issuer with the provisional limit of seven days, and stores that as the new credential's own expiry.

**Fix.** A new credential is bounded by its issuer's requested expiry. That alone would let a chain of tokens extend the seven days without end, so
`ProvisionalView` counts them from the first provisional issuer.

**Limit.** A browser session that a provisional key started keeps that key's seven days after the adoption, and so do the tokens that it creates then.

**Test.** `CredentialDefectsTest` and `ProvisionalCredentialsTest.chainOfTokensLastsSevenDaysUntilItsAdoption`, both seen to fail.
