# A user who was deleted and provisioned again could not sign in

**Found by:** an independent tester, a model.

**Symptom:** SCIM reported the new account as active, and single sign-on answered "this account is suspended".

**Cause:** The deleted account kept the identity's link, and the sign-in found it first.

**Fix:** If the linked account is deleted, and an unlinked one has the `userName`, the sign-in moves the link.

**Rejected:** Clearing the link at the deletion. A deleted user could then get a new account.

**Cost:** A deleted user's sign-in asks the primary once.

**Test:** `SingleSignOnTest.deletedUserSignsInOnlyOnceProvisionedAgain`.
