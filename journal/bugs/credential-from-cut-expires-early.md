# A key or token that a provisional token creates expires after seven days (open)

**Found by** a tester (a model), on real processes.

**Symptom.** In a cut, a user creates a token for 90 days at the replica, and with it an SSH key and a token for 60 days. The primary adopts the first
with its 90 days, and the others with 7.

**Likely cause.** `UserService` reads the issuer with the provisional limit of seven days, and stores that as the new credential's own expiry.

**Fix.** No fix tried.

**Test.** `CredentialDefectsTest.tokenThatAProvisionalTokenCreatedKeepsItsRequestedExpiry` is expected to fail.
