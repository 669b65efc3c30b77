# One user's revocations in a cut blocked all credential changes

**Found by** a tester, a model.

**Symptom.** A user issued 600 tokens at a disconnected replica and revoked them. After the link returned, every creation and revocation of a
token or key got 422, for every user and after restarts.

**Cause.** One command adopted all provisional rows, and read all of a user's tokens for each withdrawn one. That exceeded the limit on a command's
reads, so the rows stayed. Every credential command ran the same adoption first.

**Fix.** `CredentialAdoption` handles about 1,000 rows in a command, and reads a holder's adopted credentials once for each step. It adopts an issuer before
what that issued, so a step can end anywhere. A user's command runs one step for its own holder only. Rows that the bug has left are adopted in the same way.

**Rejected.** Continuing the user's command through `next_step`: one user's backlog would still delay everybody's revocations, and a repeat looks for the created token in the first step's record.

**Cost.** While more than one step of a holder's rows remains, creating a credential of that holder is refused as unavailable; revoking one is not. A provisional credential ends
if 20,000 revocations of its user follow it, because checking them all has no bound.

**Test.** `ProvisionalCredentialsTest.backlogOfWithdrawalsBlocksNoRevocationAndIsAdoptedInStepsOfBoundedCost`.
