# A refused push never ended if a branch had the site's name

**Found by** an independent tester, a model.

**Symptom.** In a cut, a push at `bangalore` that needed the primary got no answer, and its thread kept using a core. The project had
a branch `bangalore` from before `legate site add`.

**Cause.** `PushAlternatives` searched for a free name under `bangalore/` without a bound, and that branch conflicts with each.

**Fix.** With such a branch, the push is not redirected. Its refusal names the branch instead of suggesting a command.

**Cost.** One read for such a refusal or redirect.

**Limit.** `legate site add` does not look for such branches. Until the branch is renamed or deleted, its project can have no branch under the site's name.

**Test.** `AddedSiteTest.pushInACutIsRefusedAlthoughABranchHasTheSiteName`, written with the fix.

**Fixed.** The limit is gone: the primary pins `SITE-provisional` to a site whose name is a branch, and the site stores its
[provisional branches](../provisional-branches.md) there. The test is now `AddedSiteTest.pushInACutSucceedsAlthoughABranchHasTheSiteName`.
