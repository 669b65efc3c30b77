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
