# A relayed request with a chunked body ran with an empty one

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** At sites of more than three nodes, a relayed push above 1 MiB failed, and a chunked merge request ignored its `sha`.
- **Cause:** The first proxy dropped `Transfer-Encoding`, and the second took a request without it and without a length for one without a body.
- **Fix:** `ProxyReceiver` restores the header.
- **Test:** `ProxiedRelayTest`, seen to fail.
