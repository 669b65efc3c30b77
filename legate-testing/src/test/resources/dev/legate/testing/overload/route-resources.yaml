# What a case in route-cases.yaml can ask for. $NAME.FIELD creates the resource NAME, once for each
# route, and stands for a field of the response.
#
#   request        the method and the path; a GET is repeated until its response is not empty
#   body           the JSON to send
#   requires       resources to create first
#   administrator  whether a site administrator sends it, instead of the route's caller

project:
  request: GET /api/v3/repos/large/project
newUser:
  request: POST /api/v3/admin/users
  administrator: true
  body: {login: $unique}
newProject:
  request: POST /api/v3/orgs/large/repos
  body: {name: $unique}
rename:
  request: PATCH /api/v3/repos/large/$newProject.name
  body: {name: $unique-renamed}
deletion:
  request: DELETE /api/v3/repos/large/$newProject.name
team:
  request: POST /api/v3/orgs/large/teams
  body: {name: $unique}
group:
  request: POST /api/v3/scim/v2/organizations/large/Groups
  administrator: true
  body: {displayName: $unique}
ruleset:
  request: POST /api/v3/orgs/large/rulesets
  body: {name: $unique, target: push}
teamMember:
  request: PUT /api/v3/orgs/large/teams/$team.slug/memberships/$newUser.login
token:
  request: POST /api/v3/authorizations
  body: {scopes: [repo]}
userToken:
  request: POST /api/v3/admin/users/$newUser.login/authorizations
  administrator: true
  body: {scopes: [repo]}
key:
  request: POST /api/v3/user/keys
  body: {key: $publicKey}
deployKey:
  request: POST /api/v3/repos/large/project/keys
  body: {key: $publicKey}
hook:
  request: POST /api/v3/repos/large/project/hooks
  body: {config: {url: $webhookUrl/$unique}, events: [delete]}
organizationHook:
  request: POST /api/v3/orgs/large/hooks
  body: {config: {url: $webhookUrl/$unique}, active: false}
deliveries:
  request: GET /api/v3/repos/large/project/hooks/$hookId/deliveries
leaseDefault:
  request: PUT /api/legate/v1/orgs/large/lease-defaults
  body: {scope: refs/heads/$unique, site: bangalore}
release:
  request: POST /api/v3/repos/large/project/releases
  body: {tag_name: $unique}
asset:
  request: POST /api/v3/repos/large/project/releases/$release.id/assets?name=a
  body: $longText
lock:
  request: POST /large/project.git/info/lfs/locks
  body: {path: $unique}
checkRun:
  request: POST /api/v3/repos/large/project/check-runs
  body: {name: ci, head_sha: $tip}

source:
  request: POST /api/v3/repos/large/project/git/refs
  body: {ref: refs/heads/$unique, sha: $tip}
target:
  request: POST /api/v3/repos/large/project/git/refs
  body: {ref: refs/heads/$unique-target, sha: $base}
stable:
  request: POST /api/v3/repos/large/project/git/refs
  body: {ref: refs/heads/$unique-stable, sha: $base}
protection:
  request: PUT /api/v3/repos/large/project/branches/$unique/protection
  requires: [source]
file:
  request: PUT /api/v3/repos/large/project/contents/new-file
  body: {message: Add a file, content: YQ==, branch: $unique-target}
  requires: [target]
secret:
  request: PUT /api/v3/repos/large/project/contents/secret
  body: {message: Add a secret, content: c2VjcmV0, branch: $unique-target}
  requires: [target]
targetDeletion:
  request: DELETE /api/v3/repos/large/project/git/refs/heads/$unique-target
newReview:
  request: POST /api/v3/repos/large/project/pulls
  body: {title: a, head: $unique, base: $unique-target}
  requires: [source, file]
merge:
  request: PUT /api/v3/repos/large/project/pulls/$newReview.number/merge
suggestion:
  request: POST /api/v3/repos/large/project/pulls/$newReview.number/comments
  body: {path: README.md, line: 1, body: "```suggestion\nd\n```"}

# These belong to the review with the long conversation.
pull:
  request: GET /api/v3/repos/large/project/pulls/$conversation
label:
  request: POST /api/v3/repos/large/project/issues/$conversation/labels
  body: {labels: [a]}
comment:
  request: POST /api/v3/repos/large/project/issues/$conversation/comments
  body: {body: $expandingMarkdown}
inlineComment:
  request: POST /api/v3/repos/large/project/pulls/$conversation/comments
  body: {path: README.md, line: 1, body: $longText}
draft:
  request: POST /api/legate/v1/repos/large/project/reviews/$conversation/draft/comments
  body: {path: README.md, line: 1, body: $longText}
summary:
  request: POST /api/v3/repos/large/project/pulls/$conversation/reviews
  body: {event: COMMENT, body: $longText}
veto:
  request: POST /api/v3/repos/large/project/pulls/$conversation/reviews
  body: {event: REQUEST_CHANGES, body: a}
  administrator: true
