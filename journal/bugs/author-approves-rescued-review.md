# An author approved her own rescued review

**Found by** a tester, a model.

**Symptom.** An account that only the lost primary had opened a review. After the rescue an administrator created the account again, and its owner approved and merged that review.

**Cause.** The review names the abandoned account's ID, and only the ID kept an author from voting. The author's own pushes are no contributions.

**Fix.** The count of votes compares logins too, with the former ones. Such an approval is shown as a contributor's, whatever the rule allows.

**Rejected.** Giving the review the new account's ID: the login may go to another person, who would gain the author's rights.

**Cost.** That other person's approval does not count either. An account that returns under another login is not recognized.

**Test.** `RescueAuthorityTest.approvalOfAnAuthorWhoseAccountWasCreatedAgainDoesNotCount`.
