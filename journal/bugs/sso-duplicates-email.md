# A first sign-in duplicated a code owner's email address

- **Found by:** An independent tester, which was a model.
- **Symptom:** The provider's login differed from that of the user's account. The sign-in created a second account with the same
  address, and the code owner's approval stopped counting.
- **Cause:** An account was looked up only by login, and CODEOWNERS matches nobody by a shared address.
- **Fix:** If the login is free, the sign-in links the one unlinked account that has the verified address. A new account gets no address
  that another has.
- **Test:** `SingleSignOnTest.givesNoSecondAccountTheAddressOfACodeOwner`.
