# How OverloadTest calls each route. One request to each route must succeed. For each field and each
# parameter, the first entry counts whose regular expression "routes" is found in "METHOD PATH".
#
#   parameters     values for the parameters of the path and the query
#   query          appended to the path
#   accept         GitHub's media types
#   body           fields of the JSON or the form, in addition to a long body and a title
#   rawBody        a text to send instead of the fields
#   requires       entries of route-resources.yaml to create first
#   sites          where the requests are sent
#   administrator  whether a site administrator sends them
#   order          routes with a lower number are called first
#   refusal        the exact refusal that counts as success
#
# $NAME stands for the values in LargeProject, and $NAME.FIELD for a field of a resource.

# Sites and nodes. A site of one node has no other to add or keep; NodeCommandTest changes nodes.
- routes: ^POST .*/v1/nodes
  body: {name: bangalore-1, host: 127.0.0.1, rpc_port: $replicaPort, raft_port: 1}
  parameters: {node: [bangalore-1]}
  sites: [bangalore]
  refusal: is already in the site
- routes: ^DELETE .*/v1/nodes/
  refusal: is the last node of the site
- routes: ^PUT .*/sites/\{site}$
  body: {addresses: {bangalore-1: "127.0.0.1:$replicaPort"}}
  order: 4
- routes: /promote$|/switchover$
  parameters: {site: [frankfurt]}
  sites: [frankfurt]
- routes: /(un)?subscribe$
  body: {patterns: [unused-owner]}
- routes: /rejoin$
  sites: [frankfurt]
  order: 8
- routes: /retire$
  body: {confirm: bangalore}
  order: 7
- routes: /project-moves$
  body: {project_id: $project.id, shard: 1}
- routes: /backups/.*/files/
  query: kind=lfs&project=$project.id&size=$lfsSize
- routes: /metrics$|/outbox/resume$
  administrator: true

# Accounts and credentials.
- routes: ^PATCH .*/scim/
  rawBody: '{"Operations": [{"op": "add", "path": "externalId", "value": "x"}]}'
- routes: /scim/.*/Users
  administrator: true
  parameters: {scim_id: [$newUser.id]}
  body: {userName: $unique, body: "", title: ""}
- routes: /scim/.*/Groups
  administrator: true
  parameters: {scim_id: [$group.id]}
  body: {displayName: large/$unique}
- routes: /scim/
  administrator: true
  parameters: {scim_id: [User, "urn:ietf:params:scim:schemas:core:2.0:User"]}
- routes: ^PATCH .*/admin/users/
  body: {login: $unique-2}
- routes: ^POST /-/(users|organizations)$
  body: {login: $unique, admin: $user}
- routes: ^POST .*/people$
  body: {login: $newUser.login, add: ""}
- routes: ^POST .*/settings/teams/\{team_slug}$
  body: {name: $unique}
- routes: ^POST .*/admin/(users|organizations)$
  body: {login: $unique, admin: $user}
- routes: admin/users/\{username}/keys/
  parameters: {username: [admin]}
- routes: (user|username}| /settings)/keys/\{id}
  parameters: {id: [$key.id]}
- routes: \{repo}(/settings)?/keys/
  parameters: {id: [$deployKey.id]}
- routes: ^POST .*/keys$
  body: {key: $publicKey}
- routes: \{username}/authorizations/
  parameters: {id: [$userToken.id]}
- routes: /(authorizations|tokens)/
  parameters: {id: [$token.id]}
- routes: /settings/email$
  body: {home_site: frankfurt}
- routes: /tokens$
  body: {scope: repo, lifetime_days: 1}
- routes: ^POST /login$
  body: {token: $token.token}
- routes: ^POST /login/link$
  body: {code: $signInCode}
- routes: /members(hips)?/\{username}
  parameters: {username: [$newUser.login]}
  requires: [teamMember]
- routes: ^(?!GET).*\{username}
  parameters: {username: [$newUser.login]}

# Projects and their settings.
- routes: ^POST (.*/(repos|teams)|/new)$
  body: {name: $unique, owner: large}
- routes: ^DELETE .*\{repo}$|/transfer$|/settings(/delete|/archive)?$
  parameters: {repo: [$newProject.name]}
  body: {new_owner: $user, confirmation: large/$unique, name: $unique, default_branch: main}
- routes: /former-names/
  parameters: {repo: [$newProject.name], former_owner: [large], former_name: [$newProject.name]}
  body: {former_owner: large, former_name: $newProject.name}
  requires: [rename]
- routes: /deleted-(repos|projects)/
  parameters: {id: [$newProject.id]}
  requires: [deletion]
- routes: ^POST /\{owner}/\{repo}/(tags|releases)$
  body: {tag_name: $unique, revision: $tip}
- routes: /settings/members$
  body: {name: $user, permission: read}
- routes: ^PUT .*/topics$
  body: {names: [a]}
- routes: ^PUT .*/rulesets/
  rawBody: '{"enforcement": "disabled"}'
- routes: ^POST .*/rulesets$
  rawBody: '{"name": "api", "target": "push", "enforcement": "disabled"}'
- routes: ^POST .*/settings/rules$
  body: {name: page, target: push, projects: absent}
- routes: ^POST .*/settings/rules/
  body: {name: $ruleset.name, target: push, projects: "~ALL", protect_names: "on"}
- routes: \{ruleset_id}
  parameters: {ruleset_id: [$ruleset.id]}
- routes: ^POST .*/settings/protection$
  body: {pattern: $unique}
- routes: /settings/protection/|^(GET|DELETE) .*/branches/.*/protection$
  parameters: {branch: [$unique]}
  body: {pattern: $unique}
  requires: [protection]
- routes: ^PUT .*/protection$
  rawBody: '{"enforce_admins": true}'
- routes: ^PUT .*/protection$|/rename$|/branches/delete$
  parameters: {branch: [$unique]}
  body: {branch: $unique, new_name: $unique-renamed, sha: $tip}
  requires: [source]
- routes: /leases/(grant|recall|pin|unpin)$|^PUT .*/lease-defaults$
  body: {scope: refs/heads/$unique, site: bangalore}
- routes: ^DELETE .*/lease-defaults$
  query: scope=refs/heads/$unique
  requires: [leaseDefault]
- routes: ^PUT .*/disconnected-merges$
  body: {allowed: false}
- routes: ^GET /-/change$
  query: number=1
- routes: ^PUT .*/applied-access$
  rawBody: "{}"
- routes: ^PUT .*/mirror$
  body: {state: finished}
  sites: [frankfurt]
- routes: ^POST .*/imported-reviews$
  body:
    reviews:
      - number: 99999
        state: open
        author: {name: Stranger}
        target: imported
        change_id: I1
        created_at: "2020-01-01T00:00:00Z"
        revisions: [{uploader: {name: Stranger}, created_at: "2020-01-01T00:00:00Z"}]
  sites: [frankfurt]
- routes: ^GET /api/legate/v1/users$
  query: email=nobody@example.com
- routes: /review-numbers/skip$|/number-reserves/
  body: {through: 100000, count: 1000}
- routes: \{org}/hooks/
  parameters: {id: [$organizationHook.id]}
- routes: ^DELETE .*/hooks/|hooks/\{hook}/delete$|^POST .*hooks/\{hook}$
  parameters: {id: [$hook.id], hook: [$hook.id]}
- routes: ^POST .*/hooks$ # They fill the limit.
  parameters: {repo: [$newProject.name]}
  order: 4
- routes: ^POST .*/hooks(/\{hook})?$
  body: {url: $webhookUrl/$unique, event: delete, config: {url: $webhookUrl/$unique}, active: false}
- routes: /hooks/
  parameters: {id: [$hookId]}

# Git and LFS. TransferLoad sends these routes their large bodies.
- routes: /git-(upload|receive)-pack$
  rawBody: "0000"
- routes: /info/refs$
  query: service={service}
  parameters: {service: [git-upload-pack, git-receive-pack]}
- routes: /lfs/objects/batch$
  body: {operation: download, objects: [{oid: $lfsId, size: $lfsSize}]}
- routes: ^PUT .*/lfs/objects/
  parameters: {oid: [ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb], size: ["1"]}
  rawBody: a
- routes: /unlock$
  parameters: {id: [$lock.lock.id]}

# Files, refs, statuses and releases.
- routes: ^PUT .*/contents/
  parameters: {path: [$unique]}
  body: {message: Add a file, content: YQ==, branch: paths}
- routes: ^DELETE .*/contents/
  parameters: {path: [new-file]}
  body: {message: Delete a file, sha: $file.content.sha, branch: $unique-target}
- routes: ^GET .*/contents
  query: ref={ref}
  accept: [json, raw]
- routes: /readme/
  query: ref={ref}
  parameters: {path: [README.md, $readmeDirectory]}
- routes: /graphql$
  body:
    query: >-
      { repository(owner: "large", name: "project") { pullRequests(first: 100) { nodes {
      body comments(first: 100) { nodes { body } } reviews(first: 100) { nodes { body } } } } } }
- routes: ^PUT .*/purges/
  requires: [secret, targetDeletion]
  order: 4
- routes: /purges/
  parameters: {sha: [536aca34dbae6b2b8af26bebdcba83543c9546f0]} # The blob of the resource "secret".
  order: 5
- routes: /allowed-objects/
  parameters: {sha: [aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa]}
- routes: /git/blobs/
  parameters: {sha: [$content]}
- routes: /git/tags/
  parameters: {sha: [$annotatedTag]}
- routes: /git/trees/
  query: recursive=1
- routes: ^(?!GET).*/git/refs
  parameters: {ref: [heads/copy]}
  body: {ref: refs/heads/copy, sha: $tip}
- routes: /git/ref/
  parameters: {ref: [heads/$branch]}
- routes: /git/(matching-)?refs/
  parameters: {ref: [heads]}
- routes: ^POST .*/check-runs$
  body: {name: ci, head_sha: $tip}
- routes: /check-runs/
  parameters: {id: [$checkRun.id]}
- routes: ^POST .*/releases$
  body: {tag_name: $unique}
  requires: []
- routes: ^POST .*/assets$
  query: name=a
  rawBody: $longText
- routes: /releases/(assets|download)/
  parameters: {id: [$asset.id], asset: [$release.tag_name/$asset.name]}
- routes: /releases
  parameters: {id: [$release.id], tag: [$release.tag_name]}
  requires: [release]
- routes: ^POST .*/statuses/
  body: {state: success}
- routes: ^GET /api/v3/.*(/commits/<ref>|<range>|pulls/\{number})$
  accept: [json, diff, patch]
- routes: /file-diff$
  query: path=README.md&base=$base&head=$lines
- routes: ^DELETE .*/aliases$
  query: name=topic
- routes: /ref-history$|/leases/explain$
  query: ref=refs/heads/main&scope=refs/heads/main

# Reviews. A merge of a large one is computed and then blocked; the replica forwards it.
- routes: /merge(-stack)?$|/update-branch$
  parameters: {number: [$review, $newReview.number]}
- routes: /(revert|cherry-pick)$
  parameters: {number: [$newReview.number]}
- routes: /revert$
  requires: [merge]
- routes: /cherry-pick$
  body: {base: $unique-stable}
  requires: [merge, stable]
- routes: \{repo}/labels(/<name>)?$
  body: {name: $unique}
- routes: ^PUT .*\{number}/merge$
  sites: [frankfurt, bangalore]
- routes: ^GET .*\{number}/merge$
  requires: [merge]
- routes: /suggestions$|/apply$
  parameters: {number: [$newReview.number], id: [$suggestion.id]}
  body: {comment_ids: [$suggestion.id], expected_body: $suggestion.body}
- routes: ^POST .*/pulls$
  body: {head: commits, source: commits, base: $unique-target, target: paths}
  requires: [target]
- routes: /search/|v1/reviews$|^GET (/\{owner}/\{repo})?/pulls$
  query: q=lorem
- routes: /revisions/
  parameters: {revision: ["1"]}
- routes: /edit$
  body: {target: main}
- routes: \{number}/(.*\{id}|labels|attention) # They concern no file of the review.
  parameters: {number: [$conversation]}
- routes: /attention
  parameters: {login: [$user]}
  body: {login: $user}
- routes: /labels
  body: {labels: [a]}
  requires: [label]
- routes: /dismissals$
  parameters: {id: [$veto.id]}
- routes: \{number}/reviews/\{id}/events$|^DELETE .*\{number}/reviews/\{id}$
  parameters: {id: [$pull.id]}
  body: {event: COMMENT}
  requires: [draft]
- routes: \{number}/reviews/\{id}
  parameters: {id: [$summary.id]}
- routes: /(drafts|draft/comments)/\{id}
  parameters: {id: [$draft.id]}
- routes: issues/comments/
  parameters: {id: [$comment.id]}
- routes: (comments|threads)/\{id}
  parameters: {id: [$inlineComment.id]}

- routes: ^GET
  order: 0
- routes: ^DELETE|merge
  order: 3
- routes: ^POST
  order: 1
- routes: .
  order: 2
  sites: [frankfurt]
  parameters:
    owner: [large]
    org: [large]
    org_id: [$project.owner.id]
    login: [large]
    repo: [project]
    username: [$user]
    team_slug: [$team.slug]
    team_id: [$team.id]
    site: [bangalore]
    shard: ["1"]
    node: [frankfurt-1]
    number: [$review]
    ref: [$branch]
    branch: [$branch]
    revision: [$branch]
    sha: [$tip]
    range: [main...$branch]
    location: [$branch, $branch/README.md]
    path: [README.md]
    oid: [$lfsId]
    sha256: [$lfsId]
    hook: [$hookId]
    delivery: [$deliveries.0.id]
    delivery_id: [$deliveries.0.id]
    name: [a, css/base.css]
    version: ["1"]
