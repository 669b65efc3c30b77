# New branches during a cut

## Problem

A name that does not exist yet needs an owner before the cut. If that is always the primary,
`git push origin fix-login` is refused at the replica, and its users must learn a naming convention.

## Options

`scripts/benchmark new-branches`: 25 projects of each kind. Each developer creates four branches while
connected, and one with each kind of name during the cut. The figures are counts, from one run each.

| Accepted during the cut | Site and personal scopes only | With adaptive scopes |
|---|---|---|
| Replica's projects: `fix-1`, `feature/x`, `PROJ-1-thing` | 0% | 100% |
| Primary's projects, the same names | 100% | 100% |
| Shared projects, the same names, at the primary | 100% | 100% |
| Shared projects, the same names, at the replica | 0% | 0% |
| `USER/x`, in any project at either site | 100% | 100% |

The zero that remains is inherent when both sites use one prefix equally: they could choose the same
name, and one of them would then hold an acknowledged push that the other cannot accept. Splitting a
prefix by the hash of the name would give each site half, at random, which nobody could predict. Teams
that use different prefixes each keep theirs, which `CreationScopesTest` checks.

## Decisions

- Three creations, not one: a single visitor should not take a project's namespace.
- A creation counts for its prefixes only up to the first that has its own row. Otherwise a busy
  `feature/` at one site would take the top-level names that only the other site uses.
- A prefix gets a row even when its site already owns it by inheritance, so that it stays when
  `refs/heads` moves.
- Personal and site names cast no vote, because they work anyway. A site that made the last ten pushes
  still gets `refs/heads` if nobody else creates branches there.
- An organization default is applied once to each project by a durable cursor, so it also covers
  projects with no history, and an administrator's later change in one project stays.
