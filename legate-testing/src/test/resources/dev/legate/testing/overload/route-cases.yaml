# How OverloadTest calls each route. For each field and each parameter, the first entry counts whose
# regular expression "routes" is found in "METHOD PATH".
#
#   parameters  values for the parameters of the path and the query; $NAME stands for large values
#   query       appended to the path
#   accept      GitHub's media types
#   body        fields of the JSON or the form, in addition to a long body and a title
#   mayFail     no request needs to succeed; say why

# Writes that would remove what the test uses. Each changes one row of a fixed size.
- routes: ^DELETE .*\{repo}$|/transfer$|/rename$|/branches/delete$|settings/(delete|archive)$
  parameters: {repo: [absent]}
  mayFail: true
- routes: ^(?!GET).*(/(admin|orgs|users|user|authorizations|local-suspensions|deleted-repos|nodes|sites|recovery|lease-defaults|collaborators|organizations|project-moves)\b| /(login|logout|new|settings)|v1/repos$)
  parameters: {org: [absent], username: [absent], site: [absent], node: [absent]}
  body: {restoresSinceBackup: invalid, restores_since_backup: invalid}
  mayFail: true

# Settings of a project and single rows, whose cost does not depend on the project's content.
- routes: ^(?!GET).*(/settings|/leases/|/protection$|/topics$|/number-reserves|/review-numbers|/outbox/|/labels|/attention|/requested_reviewers|/hooks)
  parameters: {id: ["1"], hook: ["1"]}
  mayFail: true
- routes: /(keys|authorizations|teams?|drafts|draft/comments|reviews|deliveries|git/tags)/\{(?!number)|\{org}/hooks/|admin/hooks/|/lfs/locks|/labels/|/-/assets/|/protection$
  mayFail: true

# The other tests of the class send these the bodies of their protocols.
- routes: /git-(upload|receive)-pack$|/lfs/objects/
  parameters: {oid: ["0"], size: ["1"]}
  mayFail: true
- routes: /info/refs$
  query: service={service}
  parameters: {service: [git-upload-pack, git-receive-pack]}

# After the first merge the other reviews conflict with it, which takes a merge to find out.
- routes: ^(?!GET).*(merge|/rebase|/revert|/cherry-pick|/update-branch|/suggestions|/apply)|GET .*/merge$
  mayFail: true

- routes: ^(PUT|DELETE) .*/contents/
  parameters: {path: [new-file]}
  body: {message: Add a file, content: YQ==, branch: paths}
  mayFail: true # The branch has more paths than one request may hold.
- routes: /contents
  query: ref={ref}
  accept: [json, raw]
- routes: /readme/
  query: ref={ref}
  mayFail: true # The large directories are searched, and have no README.
- routes: /graphql$
  body:
    query: >-
      { repository(owner: "large", name: "project") { pullRequests(first: 100) { nodes {
      body comments(first: 100) { nodes { body } } reviews(first: 100) { nodes { body } } } } } }
- routes: /git/blobs/
  parameters: {sha: [$content]}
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
# A tag has one release, and the test knows no IDs.
- routes: ^POST .*/releases$|/releases/|/check-runs/
  parameters: {tag: [v1]}
  body: {tag_name: v1}
  mayFail: true
- routes: ^POST .*/statuses/
  body: {state: success}
- routes: ^POST .*/pulls$
  body: {head: commits, source: commits, base: wide, target: paths}
- routes: ^GET /api/v3/.*(/commits/<ref>|<range>|pulls/\{number})$
  accept: [json, diff, patch]
- routes: /file-diff$
  query: path=README.md&base={base}&head={head}
  parameters: {base: [$base], head: [$lines]}
- routes: /search/|v1/reviews$|^GET (/\{owner}/\{repo})?/pulls$
  query: q=lorem
- routes: /ref-history$|/leases/explain$
  query: ref=refs/heads/main&scope=refs/heads/main
- routes: /revisions/
  parameters: {revision: ["1"]}
- routes: /edit$
  body: {target: main}
- routes: /backups/.*/files/
  parameters: {sha256: ["0"]}
  mayFail: true # It copies one file, as an LFS download does.
- routes: /hooks/
  parameters: {id: [$hook]}
- routes: ^DELETE .*comments/\{id}|comments/\{id}/delete
  parameters: {id: ["1"]}
  mayFail: true # Other routes need the comments.
- routes: issues/comments/
  parameters: {id: [$comment]}
- routes: (comments|threads)/\{id}
  parameters: {id: [$inlineComment]}

- routes: ""
  parameters:
    owner: [large]
    org: [large]
    login: [large]
    repo: [project]
    username: [$user]
    site: [bangalore]
    number: [$review]
    ref: [$branch]
    branch: [$branch]
    revision: [$branch]
    sha: [$tip]
    range: [main...$branch]
    location: [$branch, $branch/README.md]
    path: [README.md]
    hook: [$hook]
    id: ["1"]
    delivery: ["1"]
    delivery_id: ["1"]
    name: [a]
    team_slug: [a]
    org_id: ["1"]
    team_id: ["1"]
    version: ["1"]
    shard: ["1"]
    node: [frankfurt-1]
