# A secret in a rescued push could not be purged

- **Found by** an independent tester, a model.
- **Symptom:** the purge demanded the deletion of a ref under `refs/rescue/`, and that was refused.
- **Cause:** rescue refs were read-only for everybody.
- **Fix:** an administrator of the project may delete one.
- **Cost:** none.
- **Test:** `PushHandlerTest.onlyAnAdministratorDeletesARescueRef`.
