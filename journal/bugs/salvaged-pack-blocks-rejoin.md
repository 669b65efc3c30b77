# A salvaged backup without an undelivered pack blocked the rejoin

**Found by** a tester (a model), on real processes.

**Symptom.** The site stayed rejoining, and its status named the failing rescue. Intact pushes of that project were not rescued.

**Cause.** The salvaged rows still listed the omitted pack, so each lookup of an object threw.

**Fix.** Before the rescue, `LostPackRemover` drops each pack that no node has, and prunes the objects that are incomplete without it. The store is then closed under
reachability again, and the rescue lists a ref whose commit is gone. Taking a failed lookup for a missing commit would not do: an intact push that builds on a
delivered commit of the lost pack would be dropped too. So a copy with orphans first gets all of the primary's objects.

**Cost.** Such a project crosses the link whole, and the site walks all of its objects once.

**Test.** `SalvagedRejoinTest`.
