# A relayed push that a cut interrupted did not say `outcome unknown`

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** Git printed `HTTP 504` and then `Everything up-to-date`, whether or not the push had taken effect.
- **Cause:** Git prints no body of a failed POST.
- **Fix:** A site that relays the project sends Git that message on the side band, with status 200.
- **Test:** `RelayedProjectTest.pushThatACutInterruptsReportsAnUnknownOutcome`, seen to fail.
- **Cost:** A load balancer no longer repeats such a push at another node.
