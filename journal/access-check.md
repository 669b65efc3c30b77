# Checking access control

## The route matrix

`RouteTableTest` reads the route table of a real node and calls every route, and the SSH commands, with
insufficient credentials: none, a non-member, a reader, a suspended and a locally suspended user, an expired
token, and tokens with only `user`, `read:repo` or an administrator's `repo` scope. Sessions are opened before
the suspension or expiry. It runs at both sites and on a node that proxies the project. Public routes and the
writes that a reader may make are explicit lists, so a new route is expected to refuse. The two single sign-on
routes exist only with a provider, and are left to `SingleSignOnTest`.

The matrix found no fault: `Routes` cannot register a route without a rule. All four faults were behind
the rules and came from reading the code. Each one's test fails on the code before its fix.

## Faults

| Fault | Fix | Test |
|---|---|---|
| A request was authorized once. A suspended user kept fetching through an open SSH session, and a delayed body completed a push or a REST write after a revocation. | `Revalidator` repeats the authorization as input arrives, at most once a second, so a short request reads only the clock. A check for each fetch command would have missed pushes and REST. | `RevocationDuringRequestTest` |
| A writer could revert commits of a protected branch unseen. Adding the target's tip as a second parent of an approved commit left its diff and its approval unchanged, and the merge undid everything between the two parents. A branch with two merge bases did the same. | In these two cases, the merge must equal the diff applied to the target. Requiring that of every merge would refuse stacked branches whose parent has merged. | `MergeAuthorizationTest` |
| Merge when ready still merged for a locally suspended user, because the target's owner cannot see another site's suspensions. | The requesting site cancels the request. | `MergeAuthorizationTest` |
| A member who was removed from an organization kept direct grants, including `admin` in every project that they had created. | Leaving removes the grants in the organization's projects. | `AccessControlTest` |

**Wrong guess.** A `read:repo` token seemed able to cast a writer's approval, because votes are counted by the
user's permission. Its test passed without the fix: `ReviewStore` already requires the scope for every write.
The fix was removed again.

## Read without a finding

Comments, hooks, keys, tokens, drafts and LFS objects are looked up under their project or user. The fetch cache
is keyed by project, and the diff cache is reached only after the caller's reader has parsed both commits. Search
filters before it counts. An `Idempotency-Key` is hashed with the user, the method and the path. REST ref
writes use the push command, and so its protection. Retargeting ends approvals and requests to merge when ready.

## Limits of the design

- The required approval is from anyone but the review's author. A writer can push to a colleague's review, approve
  that revision and merge it.
- A token with the `user` scope can create tokens and keys that outlive it, though with no more scopes.
- A token of any scope reads the user directory and the members of its user's organizations.

The first two were [removed later](approvals-and-credentials.md).

## Second check

A model that wrote none of the code repeated the check for the changes after commit 7ca1426. It found no fault in
the product, and four gaps in `RouteTableTest`:

| Gap | The test now |
|---|---|
| A new write outside projects and organizations could be open to every user. | Expects 403 unless the path is listed as self-service. |
| RPC methods were not covered. | Lists the two that other sites may call. |
| The push advertisement and an LFS upload batch are behind rules that ask only for reading. | Tries both as a reader. |
| Search ran only with a word. | Counts the matches of `project:`, `org:`, `author:` and `commenter:` as a non-member. |

Four planted faults each failed the test: a public route, a write open to every user, a project write open to
readers, and administrator recovery open to other sites.

Read without a finding: rescue notices are filtered by present access, and dismissing them needs the `repo` scope.
A repeated rename or deletion is found by a hash of the user, method, path and key, and authorized again. A credential
expires and is revoked with its issuer. The node that serves a proxied request or a relayed SSH session authenticates
it again, and the proxied origin is a request attribute, which no header can set. The audit log's filters only narrow
a log that the route has authorized.

The test passed again on commit 4392862.

## Node certificates and metrics

Removed nodes were refused by a list of their names, which format version 1 did not keep. Nodes now accept only the
names in the topology. That alone locks out a node whose copy is old: it refuses the log entries of a leader that joined in
its absence, and so never learns of it (`MembershipTest`). Until its copy is current, a node therefore also accepts the
members that the nodes it polls report. Two options were not built: accepting everyone while the copy is old reopens
the hole at each restart, and refusing certificates issued before the upgrade relies on clocks.

`/metrics` answered 503 without a majority, because authentication needs a current catalog. It now uses the node's last
copy, so a token that was revoked since still reads that node's metrics. A node with an empty disk still cannot answer.
