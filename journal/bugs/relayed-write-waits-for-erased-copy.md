# A relayed write timed out if its site left the project meanwhile

**Found by** a tester, a model.

**Symptom.** At a replica, a transfer from an owner with a read-only subscription to an unsubscribed one answered 504 after 20 s, with the link up.

**Cause.** The site waited for the project's records before it ended the response. Meanwhile it erased its copy, so they never arrived.

**Fix.** The wait ends once the copy is erased, and a linearizable read of that state lets the response succeed. The site relays all requests until it
has a new membership, whose records follow the write.

**Rejected.** Ending the wait whenever the site does not serve the project. A joining site does not serve it either, and can start to before the write arrives.

**Cost.** One local read for each poll of such a wait.

**Test.** `ReadOnlyCopyTest.relayedTransferSucceedsIfItErasesTheCopy`, which failed before the fix.
