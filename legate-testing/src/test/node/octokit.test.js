// GitHubClientsTest runs this file on a project with main, the tag v1.0 and one open review.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createValidatingClient } from "./validating-client.js";

const violations = [];
const admin = createValidatingClient(process.env.ADMIN_TOKEN, violations);
const writer = createValidatingClient(process.env.WRITER_TOKEN, violations);
const client = createValidatingClient(process.env.OWNER_TOKEN, violations);
const { git, issues, pulls, repos, search, users } = client.rest;
const [owner, repo] = process.env.PROJECT.split("/");
const project = { owner, repo };
const username = (await readData(writer.rest.users.getAuthenticated())).login;

async function readData(response) {
  return (await response).data;
}

async function assertColumn(response, field, expected) {
  const values = (await readData(response)).map((item) => item[field]);
  assert.deepEqual(values, expected);
}

test("describes the server", async () => {
  assert.equal((await readData(client.rest.meta.get())).installed_version, "3.19.0");
  assert.ok((await readData(client.rest.rateLimit.get())).resources.core.remaining > 0);
});

test("manages users, tokens and keys", async () => {
  const login = `octo-${owner}`;
  await admin.request("POST /admin/users", { login, email: `${login}@example.com` });
  const { token } = await readData(
    admin.request("POST /admin/users/{username}/authorizations", {
      username: login,
      scopes: ["repo", "user"],
    }),
  );
  const account = createValidatingClient(token, violations).rest.users;
  await account.updateAuthenticated({ name: "Ünal" });
  assert.equal((await readData(users.getByUsername({ username: login }))).name, "Ünal");

  const key = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAILCoBwKRDZBztgKW5kUSsmzx5Vqn771MBeyuYO2NDeOJ";
  const { id } = await readData(account.createPublicSshKeyForAuthenticatedUser({ key }));
  await assertColumn(users.listPublicKeysForUser({ username: login }), "key", [key]);
  await assertColumn(account.listPublicSshKeysForAuthenticatedUser(), "id", [id]);
  await account.deletePublicSshKeyForAuthenticatedUser({ key_id: id });
  await assertColumn(users.list({ per_page: 1 }), "login", ["admin"]);
});

test("manages organizations and teams", async () => {
  const org = `org-${owner}`;
  const { orgs, teams } = admin.rest;
  const team = { org, team_slug: "build-tools" };
  await admin.request("POST /admin/organizations", { login: org, admin: owner });
  await repos.createInOrg({ org, name: "tools" });
  await orgs.update({ org, name: "Tools" });
  await orgs.setMembershipForUser({ org, username });
  await teams.create({ org, name: "Build Tools" });
  await teams.updateInOrg({ ...team, description: "Builds" });
  await teams.addOrUpdateMembershipForUserInOrg({ ...team, username });
  await teams.addOrUpdateRepoPermissionsInOrg({ ...team, owner: org, repo: "tools" });

  assert.equal((await readData(orgs.get({ org }))).name, "Tools");
  assert.equal((await readData(teams.getByName(team))).members_count, 1);
  await assertColumn(orgs.listMembers({ org, role: "admin" }), "login", [owner]);
  await assertColumn(teams.list({ org }), "description", ["Builds"]);
  await assertColumn(teams.listMembersInOrg(team), "login", [username]);
  await assertColumn(teams.listReposInOrg(team), "name", ["tools"]);
  await assertColumn(repos.listTeams({ owner: org, repo: "tools" }), "permission", ["pull"]);
  await assertColumn(writer.rest.repos.listForOrg({ org }), "name", ["tools"]);
  await assertColumn(writer.rest.orgs.listForAuthenticatedUser(), "login", [org]);
  await assertColumn(writer.rest.teams.listForAuthenticatedUser(), "slug", [team.team_slug]);
});

test("manages repository settings", async () => {
  await repos.update({ ...project, description: "Demo" });
  await repos.replaceAllTopics({ ...project, names: ["CI"] });
  assert.deepEqual((await readData(repos.get(project))).topics, ["ci"]);
  assert.equal((await readData(search.repos({ q: `user:${owner} topic:ci` }))).total_count, 1);
  await assertColumn(repos.listForAuthenticatedUser({ type: "owner" }), "name", [repo]);
  await assertColumn(repos.listCollaborators(project), "role_name", ["admin", "write"]);
  const level = await readData(repos.getCollaboratorPermissionLevel({ ...project, username }));
  assert.equal(level.permission, "write");

  const config = { url: new URL("/healthz", process.env.API_URL).href };
  const hook = {
    ...project,
    hook_id: (await readData(repos.createWebhook({ ...project, config }))).id,
  };
  await repos.pingWebhook(hook);
  await assertColumn(repos.listWebhookDeliveries(hook), "event", ["ping"]);
  await repos.getWebhookDelivery({ ...hook, delivery_id: 1 });
  await repos.updateWebhook({ ...hook, active: false });
  await assertColumn(repos.listWebhooks(project), "active", [false]);
  await repos.deleteWebhook(hook);
});

test("reads Git data", async () => {
  const branches = await client.paginate(repos.listBranches, { ...project, per_page: 1 });
  await assertColumn(
    repos.listBranches(project),
    "name",
    branches.map((branch) => branch.name),
  );
  const { commit } = await readData(repos.getBranch({ ...project, branch: "feature/agent" }));
  await assertColumn(repos.listCommits({ ...project, sha: commit.sha }), "sha", [
    commit.sha,
    commit.parents[0].sha,
  ]);
  const { files } = await readData(repos.getCommit({ ...project, ref: "feature/agent" }));
  assert.match(files[0].patch, /^\+pipeline { agent any }$/m);
  const range = { ...project, basehead: "main...feature/agent" };
  assert.equal((await readData(repos.compareCommitsWithBasehead(range))).status, "ahead");

  await assertColumn(repos.listTags(project), "name", ["v1.0"]);
  const { object } = await readData(git.getRef({ ...project, ref: "tags/v1.0" }));
  assert.equal((await readData(git.getTag({ ...project, tag_sha: object.sha }))).tag, "v1.0");
  const gitCommit = await readData(git.getCommit({ ...project, commit_sha: commit.sha }));
  const { tree } = await readData(
    git.getTree({ ...project, tree_sha: gitCommit.tree.sha, recursive: "1" }),
  );
  assert.deepEqual(
    tree.map((entry) => entry.path),
    ["ci", "ci/Jenkinsfile"],
  );
  const blob = await readData(git.getBlob({ ...project, file_sha: tree[1].sha }));
  assert.equal(atob(blob.content), "pipeline { agent any }\n");

  await assertColumn(repos.getContent({ ...project, path: "" }), "type", ["dir"]);
  const file = { ...project, path: "ci/Jenkinsfile" };
  assert.equal(atob((await readData(repos.getContent(file))).content), "pipeline {}\n");
  assert.equal(
    await readData(repos.getContent({ ...file, mediaType: { format: "raw" } })),
    "pipeline {}\n",
  );
});

test("writes refs and files under the rules of a push", async () => {
  const { sha } = (await readData(git.getRef({ ...project, ref: "heads/main" }))).object;
  const ref = { ...project, ref: "heads/bot/a" };
  await git.createRef({ ...project, ref: "refs/heads/bot/a", sha });
  const file = { ...project, branch: "bot/a", path: "a/b.txt", message: "Add", content: "YQ==" };
  const { content } = await readData(repos.createOrUpdateFileContents(file));
  await assert.rejects(repos.createOrUpdateFileContents({ ...file, sha }), { status: 409 });
  for (const path of ["a/b.txt", "a", "a/b.txt/c", ".git/config"]) {
    await assert.rejects(
      repos.createOrUpdateFileContents({ ...file, path }),
      { status: 422 },
      path,
    );
  }
  await assert.rejects(writer.rest.repos.createOrUpdateFileContents({ ...file, branch: "main" }), {
    status: 403,
  });
  await repos.deleteFile({ ...file, sha: content.sha });

  await assert.rejects(git.updateRef({ ...ref, sha }), { status: 422 });
  await git.updateRef({ ...ref, sha, force: true });
  await assertColumn(git.listMatchingRefs({ ...project, ref: "heads/bot" }), "ref", [
    "refs/heads/bot/a",
  ]);
  await git.deleteRef(ref);
  await assert.rejects(git.createRef({ ...project, ref: "refs/heads/blob", sha: content.sha }), {
    status: 422,
  });
  await assert.rejects(git.deleteRef({ ...project, ref: "heads/main" }), { status: 403 });
});

test("reports check runs", async () => {
  const { checks } = client.rest;
  const { sha } = await readData(repos.getCommit({ ...project, ref: "main" }));
  const { id } = await readData(checks.create({ ...project, name: "lint", head_sha: sha }));
  const run = { ...project, check_run_id: id };
  await assert.rejects(checks.update({ ...run, status: "completed" }), { status: 422 });
  await assert.rejects(writer.rest.checks.update({ ...run, name: "other" }), { status: 403 });
  await checks.update({ ...run, conclusion: "failure", output: { title: "T", summary: "S" } });

  const stored = await readData(checks.get(run));
  assert.equal(stored.output.summary, "S");
  const commit = { ...project, ref: sha };
  assert.deepEqual((await readData(checks.listForRef(commit))).check_runs, [stored]);
  assert.equal((await readData(repos.getCombinedStatusForRef(commit))).state, "failure");
});

test("manages releases and revalidates their list", async () => {
  const input = { ...project, tag_name: "v2.0", body: "Notes", draft: true };
  const { id } = await readData(repos.createRelease(input));
  await assert.rejects(repos.createRelease(input), { status: 422 });
  await assert.rejects(repos.getLatestRelease(project), { status: 404 });
  const headers = { "if-none-match": (await repos.listReleases(project)).headers.etag };
  await assert.rejects(repos.listReleases({ ...project, headers }), { status: 304 });

  await repos.updateRelease({ ...project, release_id: id, draft: false });
  await assertColumn(repos.listReleases({ ...project, headers }), "draft", [false]);
  assert.equal((await readData(repos.getLatestRelease(project))).body, "Notes");
  assert.equal((await readData(repos.getReleaseByTag({ ...project, tag: "v2.0" }))).id, id);

  await repos.deleteRelease({ ...project, release_id: id });
  await assertColumn(repos.listReleases(project), "id", []);
  await git.deleteRef({ ...project, ref: "tags/v2.0" });
});

test("refuses protection options that would not be enforced", async () => {
  await assert.rejects(
    repos.updateBranchProtection({
      ...project,
      branch: "main",
      required_status_checks: { strict: true, contexts: ["ci"] },
      required_pull_request_reviews: null,
      enforce_admins: true,
      restrictions: null,
      lock_branch: true,
    }),
    { status: 422, message: /lock_branch/ },
  );
});

test("reviews and merges a pull request", async () => {
  await repos.updateBranchProtection({
    ...project,
    branch: "main",
    required_status_checks: { strict: false, contexts: ["ci"] },
    required_pull_request_reviews: { required_approving_review_count: 1 },
    enforce_admins: null,
    restrictions: null,
  });
  await repos.getBranchProtection({ ...project, branch: "main" });
  const [{ number, head }] = await readData(pulls.list(project));
  const pull = { ...project, pull_number: number };
  const issue = { ...project, issue_number: number };
  await pulls.update({ ...pull, body: "Runs anywhere." });
  await pulls.requestReviewers({ ...pull, reviewers: [username] });
  await pulls.listRequestedReviewers(pull);
  await assertColumn(pulls.listFiles(pull), "filename", ["ci/Jenkinsfile"]);
  await assertColumn(pulls.listCommits(pull), "sha", [head.sha]);
  await assertColumn(issues.addLabels({ ...issue, labels: ["build"] }), "name", ["build"]);
  await issues.get(issue);
  await issues.createComment({ ...issue, body: "Ready." });
  await assertColumn(issues.listComments(issue), "body", ["Ready."]);

  const line = { commit_id: head.sha, path: "ci/Jenkinsfile", line: 1 };
  const { id } = await readData(
    writer.rest.pulls.createReviewComment({ ...pull, ...line, body: "Why?" }),
  );
  await pulls.createReplyForReviewComment({ ...pull, comment_id: id, body: "Speed." });
  await assertColumn(pulls.listReviewComments(pull), "body", ["Why?", "Speed."]);
  await writer.rest.pulls.createReview({ ...pull, event: "APPROVE" });
  assert.equal((await readData(pulls.listReviews(pull))).at(-1).state, "APPROVED");

  await assert.rejects(pulls.merge(pull), { status: 405 });
  const status = { ...project, sha: head.sha, state: "success", context: "ci" };
  await writer.rest.repos.createCommitStatus(status);
  const commit = { ...project, ref: head.sha };
  await assertColumn(repos.listCommitStatusesForRef(commit), "context", ["ci"]);
  assert.equal((await readData(repos.getCombinedStatusForRef(commit))).state, "success");
  await pulls.merge(pull);
  assert.equal((await readData(pulls.get(pull))).merged, true);
});

test("satisfied GitHub's schemas in every response", () => {
  assert.deepEqual(violations, []);
});
