# A form replaced a change that its user had not seen

- **Found by:** An independent tester, which was a model.
- **Symptom:** After one warning about a colleague's change, the next save also replaced whatever was saved in between. A webhook's secret
  was replaced without any warning.
- **Cause:** After a 412, the page sent `overwrite=true`, which disabled the check of every field. The secret had no fingerprint.
- **Fix:** The 412 names the fingerprints of the values that it shows, and the next save may replace only those. A hook counts the changes
  of its secret, and the page carries that count.
- **Test:** `StaleFormTest.warnsAboutEachChangeThatItWouldReplace` and `warnsBeforeReplacingNewerSecretOfWebhook`.
