# Sending back a hook's configuration made the mask its secret

- **Found by:** An independent tester, which was a model.
- **Symptom:** A client read a hook and patched it with the same `config`. Deliveries were then signed with `********`, which anyone can forge.
- **Cause:** The mask that responses show was stored like any other secret.
- **Fix:** In an update, the mask keeps the stored secret. A hook without one refuses the mask.
- **Cost:** Hooks that already have the mask as their secret keep it, because the former secret is gone. Set it again.
- **Test:** `WebhookTest.keepsTheSecretWhenItsConfigIsSentBack`, seen to fail.
