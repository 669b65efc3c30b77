# A browser test navigated while a form's response was loading

- **Found by:** A run of the whole suite. A model read its log.
- **Symptom:** `AdministrationPageTest.createsUserAndSuspendsThemDuringCut` failed once, because its navigation was "interrupted by another navigation".
- **Cause:** The test, not the product. It clicked a button, waited until the API showed the effect, and opened the next page. The effect is visible before the form's redirect has arrived.
- **Fix:** It waits for the page that the form loads, as the other tests do. Its assertions are unchanged. A scan of all tests for a click that a navigation follows found one more, whose button loads no page.
- **Test:** The interleaving was not forced.
