# A valid push was refused as an invalid pack

- **Found by:** a model.
- **Symptom:** Git printed `invalid pack: content does not match its hash` if the serving node's copy of a large delta base was damaged.
  A proxy made no [second attempt](proxied-push-meets-damage.md).
- **Cause:** a stored base that inflates but has the wrong hash throws `CorruptDataException`, which `PackReceiver` attributed to the
  client's pack.
- **Fix:** `DeltaResolver` reports a damaged stored base as an I/O error.
- **Cost:** none.
- **Test:** `CorruptionTest.damagedDeltaBaseIsAnIoErrorAndNotAnInvalidPack`, seen to fail.
