# Former names of projects

## Problem

A tester, a model, created a project under a renamed project's former name. The old clones then pushed into the new project, and nothing
had told their users of the rename.

## Design

The catalog already mapped each former name to its project. The state machine now refuses a creation, rename or transfer into such a name
(`FormerNames`), until an administrator of that project releases it. Names from before the upgrade are reserved too. The refusal does not
name the holder, which the caller may be unable to read.

A deletion frees a name in the same way, so it got a rule too. A deleted project has no settings page, and deleting and recreating is common.
Its own administrators can therefore use the name at once, and others when it is erased. A [renamed user](directory.md) keeps the former login for good.

A released name keeps its row. The next creation under it must still [expire older copies](bugs/push-after-rename-reaches-old-project.md).

## Options

| Option | Result |
|---|---|
| Let the holder's administrators take the name without a release | Scripts keep working, but the administrator does not decide about the clones, and may not know of the rename. |
| Reserve for a fixed time | A clone of a build server lives for years. |
| Tell Git users in the push's output | It misses fetches and pushes without changes. |
| Redirect `info/refs`, and write to SSH's error stream | Chosen. Git prints the new URL for every command. The redirect is temporary, because a cached one would outlive a release. |
| An index of former names by project | Old rows would lack it. The list scans all former names instead, which is unmeasured beyond a few. |

## Limits

A command without a user, such as the replay of a lost transfer, ignores reservations, because its refusal would stop a recovery. The names
of projects that were deleted before the upgrade are free.

## Tests

`FormerNameTest` and `SshTest.printsTheNewUrlOfARenamedProject`, written with the fix, and cases in `OtherClientsTest`. The first was then seen to fail without it. The older tests that reuse a name
now release it first.
