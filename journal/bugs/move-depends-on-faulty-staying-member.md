# A shard that replaced two members stopped when the third was connected but could not serve

**Found by:** an independent tester, a model. The [earlier fix](move-depends-on-staying-member.md) was incomplete.

**Symptom:** While two of three nodes were being replaced, `fsync` failed on the third. Pushes and fetches got 503, although the two
leaving copies were current and had a leader.

**Cause:** Leaving members served only if no staying node was healthy. The faulty node could not withdraw, because leaving nodes
are not ready. A staying node that was copying a snapshot counted as healthy too.

**Fix:** Ping replies list the shards whose copy could serve. Leaving members serve unless a healthy staying member lists the shard.

**Cost:** One or two bytes for each shard in a ping reply. A node of the previous release lists none, so leaving members also serve
beside it.

**Test:** `PartlyReachableNodeTest.leavingMembersServeWhileStayingMemberHasNoCurrentCopy`.
