# `recover-admin` started a recovery before it checked the login

**Found by** a model, in the source.

**Symptom.** At a replaced site, `recover-admin --restores-since-backup` with a mistyped login was refused. The site had recovered by then,
which stops the nodes of its successor.

**Cause.** Only the last step, which creates the token, checked the login.

**Fix.** The command checks the login first, unless a recovery is already in progress: the administrator may then be newer than the backup.
If the token is refused afterwards, as at a replica, the error says that the site has recovered.

**Cost.** At a replaced site, the login must be that of an administrator whom its nodes know.

**Test.** `ReplacedSiteTest.nodeKeyRecoversReplacedSite`, seen to fail.
