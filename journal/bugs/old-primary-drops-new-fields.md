# Between two sites' upgrades, the old primary acknowledged writes and dropped them

**Found by** a tester (a model), with a replica of format 7 and a primary of format 6.

**Symptom.** At the replica, a user's rename, a new label and a directory's deactivation were acknowledged. After the primary's upgrade the user had the old name, the label did not exist, and the user's tokens did.
A request above 13 KB was split into fragments, each of which the primary tried to parse as a whole request.

**Cause.** Calls between sites had no version. The old primary ran each known kind of command, and ignored the fields that it did not know.

**Fix.** Those calls carry the protocol version in their names, as the calls within a site do. The two sites then see a cut, whose behavior is well tested.

**Rejected.** Refusing only the upgraded site's calls would have kept the old site's records flowing, but needs a check in each of the three ways to call a peer, and leaves the old site's forwards waiting for records that it cannot get.

**Cost.** An upgraded replica gets no record of an old primary, revocations included, until that is upgraded too. The status says only that the peer is disconnected.

**Test.** `RpcTest.siteOfAnEarlierProtocolRunsNoCallOfAnotherSite`, which failed before the fix.
