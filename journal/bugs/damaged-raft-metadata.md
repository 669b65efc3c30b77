# A damaged ballot kept a node out of service

**Found by:** an independent tester, a model.

**Symptom:** After one bit of `raft-meta` flipped, the copy never opened, and `legate node list` said only "catching up".

**Cause:** A missing file was tolerated, but a malformed one was not. The same held for the lineage, the lists of members and
the founding topology.

**Fix:** A malformed ballot reads as missing, which the comparison of logs after each start makes safe. The lineage comes
from the name of the log directory. The other files are read only while the database lacks their content. `legate node list`
shows any failure to open a copy.

**Cost:** None.

**Test:** `RecoveryTest.nodeRejoinsWithEveryMetadataFileDamaged`.
