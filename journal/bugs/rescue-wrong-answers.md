# Wrong answers after a rescue

A model had found the first six by reading. Each got a test that failed before its fix.

| Symptom | Cause | Fixed |
|---|---|---|
| A project that only the former primary had came back with `main` as a rescue ref. So did all branches of its collaborators. | The new project's first record protects `main`, and the rescue drops its grants. | An orphan says whether the two histories share no record. Protected refs are then replayed too, by compare-and-set, and a recreated project needs no grant. |
| The site deleted its saved rows of such a project before their rescue arrived. | If the project's first record followed the site's admission in the catalog, it named the new incarnation as current. That also leased `SITE/…` to the site, so those branches were not replayed. | The catalog stores the version of each admission. A project that is older starts with the site sealed. |
| Webhooks got a replayed push under a second delivery ID. | The ID derives from the record's time. | A replay carries the original's time, also in the ref's history. |
| A repeat was refused, and a rescue then applied its first attempt. | A sealed site cannot cancel an attempt, so the repeat skipped that step. After a rejoin, the new incarnation "canceled" an attempt that it did not know. | The attempt is stored as abandoned. The repeat runs, and a refusal becomes `outcome unknown`. A primary that relayed the attempt passes this on. |
| A recreated or transferred project took the name of a deleted one, whose clones then pushed to it. | The rescue looked up names as a URL does. | It uses the same lookup as the reservation. |
| An approval of "revision 2" counted for the other history's revision 2. | The number is all that the request had. | It gets 422 without `commit_id`, if a seal lies between the review's creation and that revision. |

## Options that lost

- **Sealing the site again when the primary sees its orphans.** The copy would still apply the first record, which names it as current, before the seal.
- **Sealing every rejoined site in each inherited project.** A site that finished its rejoin long ago never asks for that admission.
- **Dropping the orphan of a canceled request,** so that a refusal stays true. Users of the former primary have seen the write and built on it, and the
  cancellation would need the link to the new primary.
- **Refusing a repeat until the sealed site returns.** It may never return, and the push that a developer retries after a promotion must work.
- **A marker from the rescue for contested revision numbers.** The wrong vote is most likely before the rejoin, when no marker exists yet.

## Wrong guesses

Sharing no record does not mean that the primary lacks the project. A seed of the simulator rescued a recreated copy into the original, whose `main` had the
same version, and moved it. A protected ref is now replayed only if it is absent or its tip is a replay.

The simulator's check that no request takes effect twice had passed through all failovers. That was because its router, unlike the real one, kept
trying to cancel at the sealed site. With that decision in `Routing`, seed 67 ran a request in both histories. The check now allows exactly that: the
first record must be an orphan at the site that writes the second.

## Two later finds

- **Both histories created one project name.** The orphan's clones then pushed their private history to the other project, as a tester (a model) showed. Each user who had
  pushed to the orphan now gets a notice, and cannot push to the name's holder until they dismiss it. The test was written with the fix.
- **`site rejoin` answered 500** when the link dropped during its call, in a run of the history checker. It now reports an unknown outcome. No directed test.
