# An import dropped Gerrit's block of a group

**Found by:** an independent tester, a model.

**Symptom:** `submit = block group Contractors` was lost without a line, and a contractor merged as a member of Developers.

**Cause:** `AccessRules` evaluates groups, so a block removed only the group that it named.

**Fix:** For `submit` and the labels of required statuses, a group with a blocked member is replaced by its other members. If the blocked or the allowed users
cannot be listed, the rule names nobody. Each block is printed.

**Cost:** Such a rule does not follow the team until the next import.

**Open:** A block of uploads or of `Code-Review` has no equivalent short of removing write permission, and is only printed.

**Test:** `GerritAccessTest.blockedMembersOfAnAllowedGroupDoNotMerge`.
