# An organization's hook got another owner's pushes after a cut

- **Found by:** An independent tester, which was a model.
- **Symptom:** A project was transferred to an organization in a cut. Its hook then received pushes from before the transfer.
- **Cause:** The hook skipped the earlier records once, at the transfer. Those in a backlog arrived afterwards.
- **Fix:** It also skips each record that was written while the project had another owner.
- **Test:** `WebhookContentTest.sendsOrganizationNoEarlierPushThatACutDelayed`.
- **Later:** That compared two sites' clocks. A replica's concurrent pushes now [count from their arrival](../events-by-version-vectors.md#transfers),
  and the test became `sendsOrganizationNoEarlierPushOfThePrimaryThatACutDelayed`.
