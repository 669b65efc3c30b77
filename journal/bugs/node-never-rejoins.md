# A node never rejoined without the address of a newer node

**Found by:** an independent tester, a model.

**Symptom:** A node that was down while another was added stayed not ready. So did the founder of a grown site after it lost
its disk.

**Cause:** Addresses came only from the settings and the catalog, and the node could not update its catalog without the
missing address.

**Fix:** A ready node includes the addresses of the site in its pings to a node that is not ready. They rank below the
settings and the catalog, and TLS verifies each name.

**Cost:** Larger pings while a node is not ready.

**Test:** `RejoinTest`.
