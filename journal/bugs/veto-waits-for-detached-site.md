# A request for changes waited for a detached site

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** While a replica ran on empty disks and awaited its rejoin, every request for changes took 20 s and answered 504.
- **Cause:** [The delivery of a veto](veto-misses-later-owner.md) waited for every connected site. A detached site answers heartbeats, and accepts no records.
- **Fix:** It skips a site whose answering nodes all report that it is detached. The primary's heartbeat reply passes that on to the other replicas.
- **Test:** `ThirdSiteMergeTest.vetoDoesNotWaitForADetachedSite`, seen to fail.
- **Cost:** One field in `HeartbeatReply`. A veto still waits for a site whose rejoin is running, because that site merges in the projects that it has received.
