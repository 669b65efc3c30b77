# A site that subscribed again did not get its branches back

**Found by** the history checker's `LeaseCheck`, with five sites, changing subscriptions and switchovers. The run printed nothing, so a model dumped the lease rows and
the log of the stopped primary, and applied the check to them.

**Symptom.** In one project, 20 branches under `sydney/` belonged to Frankfurt for good. Sydney's users could not write them in a cut.

**Cause.** Frankfurt handed over the primary role while Sydney had left the project. An absent site's rows read as the primary's, and its pins as absent, so the Handover took
them for Frankfurt's own branches and named Frankfurt in them. An admission returns only what the primary holds.

Reading every use of that view found five more cases. None lost data.

| While the site was absent | Before | Now |
|---|---|---|
| A switchover | Its branches stayed at the former primary | They follow the role |
| An administrator recalled a scope | The answer was 200, nothing was written, and the admission undid the recall | It writes the row, and moves the pin |
| An administrator removed a pin | The same | It is removed |
| A loan from the site ended, such as a protection | The scope stayed at the primary | The row names the absent site |
| A rule protected its scope | The admission gave it to the primary for good | The admission makes it a loan |
| Another site borrowed its branch, until after the admission | It returned to the primary | It returns to the site |

A sealed site had the same faults. The cost: a branch of a site that never returns follows each switchover, also if only the former primary's users write it.

A later run found a seventh case. A project that is created while a site is absent has no pin for it, so a replica kept the branches that it created under that site's name.
The first admission now pins each of them to the site. `site add` still leaves existing branches where they are.

**Wrong guesses.** That the check demanded rows which an admission does not return, and that two outstanding loans were at fault. Each of the three loans in the data followed a request to protect its scope
that no acknowledged request had undone. The earlier look at the leases had compared two of the four projects.

**Why the simulator missed it.** It skipped its check of placement in runs with subscriptions. That check now runs, unless the seed has a failover. It would not have found the first case, because
it accepts the rows of a Handover as given.

**Test.** `AbsentSiteLeasesTest` has each case.
