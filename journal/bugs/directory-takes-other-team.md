# A directory's group took over a team of another name

**Found by** a tester (a model).

**Symptom.** The group "C# Developers" became the existing team "C++ Developers", and its members got that team's grants.

**Cause.** The team was found by its slug, which drops punctuation.

**Fix.** A group takes over only a team whose name or slug is the group's name. Otherwise the answer is 409 with the team's name.

**Test.** `ScimGroupTest.groupDoesNotTakeOverATeamOfAnotherNameWithTheSameSlug`, which failed before the fix.
