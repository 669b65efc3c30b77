# Revocations that another site lacks

## The answer

The primary answered 204 as soon as it had committed a revocation. During a cut the access kept working at the replica, and the loss of
the primary's disks would have restored it. The administrator was told neither.

The state machine now marks each result that reduces access, by the rule that already fed the audit log's flags (`Revocations`). The primary
then waits until any replica has applied it, for at most five seconds. Otherwise the answer is 202, with the sites that lack it.

| Option | Result |
|---|---|
| Refuse during a cut | The access would stay at the primary too. |
| Wait for every site | With nine sites, one office that is down for days would turn every revocation into a 202. |
| Let each route build its own answer | Some twenty routes and forms revoke, several only for certain values. The dispatcher amends the response instead. |
| Wait only after a command with an effect | The natural way to ask again is to repeat the request, which changes nothing and would get 204. Removals and suspensions wait even then. |

A revocation at the primary costs one more round trip. A repeated reduction that is no removal, or the repeated deletion of a token, does not
wait (read). A normal answer does not name a third site that is disconnected. Test: `RevocationDeliveryTest`, seen to fail without the fix.

The wait broke `ForwardAfterRevocationTest`, which revokes in a cut and must then forward requests before the replica detects it. The test now sends
its revocations concurrently.

### Every site, and hooks

"Any replica" was the wrong rule: with three sites the administrator got 204 while the revoked token still worked at the third. The answer now waits for
every connected site in parallel, also at a replica, and names each that lacks the revocation. The cost that the table feared remains: one site that is down
turns every revocation into a 202. That is true information, and a disconnected site adds no wait. Deleting or deactivating a hook waits in the same way,
because a restore would otherwise bring the hook back. Tests: `ThirdSiteRevocationTest` and `RevocationDeliveryTest`, both seen to fail.

## After a restore of every site

A promotion in which no site has a current catalog makes all credentials expire, in the Promote record itself, so no request is served in between.

| Option | Result |
|---|---|
| Delete each credential | Each deletion is a revocation, which would flag the rescued writes of every user and could deactivate their hooks. The record would list them all. |
| Compare creation times with a cutoff | It needs a clock comparison on every request, for ever. |
| One flag in the record, which rewrites each expiry | Chosen. An SSH key can then be renewed under its ID. |

The way in is the token that ran the command. A new token would have had to reach a client that polls across elections. `node recover-admin --promote` exempts none.

## Hooks of revoked users

See [the bug](bugs/hook-outlives-creator.md). A hook is deactivated if one of its editors now lacks the access that the edit used, and a
revocation of that user was concurrent with the edit. Each revocation stores how far the primary had applied the catalog's streams, and
each edit stores its position, so no clock decides.

| Option | Result |
|---|---|
| Deactivate whenever an editor loses access | A leaver's CI hooks would stop. |
| Deactivate every flagged hook | A flag is no proof: revoking another token of the user during the cut would stop the hook. |
| Treat a hook as unconfirmed until a round trip after its creation | It needs no vectors, but a script that revokes its short-lived token at once would lose its hook. |
| Use the bounds that the primary publishes for the audit log | They follow the revocation, and the backlog's events would be sent in between. |
| Only a background worker | The same gap. The dispatcher applies the test itself, and the worker only stores the result. |

An edit stores the position before its own record. If another setting is committed between that read and the write, and the primary
receives only that one before it revokes, the hook stays active (read).

## Dismissals by removed administrators

A vote counts only while its user can write, but a dismissal counted for good. An administrator who was removed during a cut could dismiss a veto at the
replica, and merge when ready then merged. `VoteCounter` now counts a veto again if each of its dismissals has an author who is no administrator now, and
is not known to precede the removal. The audit log's rule decides the second part. Another administrator can dismiss the veto again.

| Option | Result |
|---|---|
| Count a dismissal only while its author has the role | Simplest, but a leaver, or a role that was granted for an hour, would bring old vetoes back. |
| Ignore every flagged dismissal | The routine rotation of a token during a cut would undo it. |
| Let the primary write a record that cancels the dismissal | The merge can run before that record. |

The check alone was not enough. A merge compared only the IDs of the counted votes with those of its tally, so a veto and its dismissal that arrived together
between the two went unnoticed. The comparison now includes dismissed vetoes. Where the record is missing (trimmed, rescued or only sent early), the veto counts.
GitHub's API lists such a veto as `CHANGES_REQUESTED` again.

## Flags after a restore

The primary took a record's arrival after a revocation as proof that the two were concurrent. A restored primary receives old records again, and flagged all of
them. An arrival now counts only against revocations of the primary's own term. For earlier ones, the bounds that the former primary published decide, and the
clocks for a record that it never checked. No exact order exists for those: a revocation would have to store a position for each project.
`RestoredAuditFlagsTest` listed three flagged pushes instead of one before the fix.
