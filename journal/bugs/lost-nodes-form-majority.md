# Two nodes that were declared lost formed a majority

**Found by:** the developers, models.

**Symptom:** A node was down and excluded, the other two failed, and the first was recovered by force. When the two started
again, they served their own history beside it.

**Cause:** A restart does not wait for an excluded member, and an answer from another lineage counted as silence.

**Fix:** The survivor reports the lineage that it abandoned. A member of that lineage does not recover while it hears this,
and stops if it has recovered. Two nodes that cannot reach the survivor cannot learn of the recovery.

A later tester, also a model, showed that `node remove` undid this: the survivor then refused the lost nodes, which counted as silence.
It now still answers the status requests of the lineage that it abandoned. The next tester showed that the lost nodes forgot this
while the survivor restarted, and acknowledged a push. Each member now stores it in `abandoned-by`.

A restore had [the same fault](old-nodes-serve-after-restore.md).

**Cost:** None.

**Test:** `LineageTest.nodesDeclaredLostFormNoMajorityBesideTheSurvivorThatTheyExcluded` and `lostNodesFormNoMajorityAfterTheirRemoval`.
