// Runs oidc-provider on a free loopback port and prints its issuer URL.
// Usage: node identity-provider.js CLIENT_SECRET_FILE ACCOUNT_FILE
// Each authorization request signs in the account whose claims ACCOUNT_FILE then holds.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const [clientSecretFile, accountFile] = process.argv.slice(2);
const readClaims = () => JSON.parse(readFileSync(accountFile, "utf8"));

// The pseudo-claim clock_offset_millis sets the provider's clock for that sign-in.
const readSystemTime = Date.now;
let clockOffsetMillis = 0;
Date.now = () => readSystemTime() + clockOffsetMillis;

const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;

const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "legate",
      client_secret: readFileSync(clientSecretFile, "utf8").trim(),
      // This type accepts any loopback port, and the cluster's ports are not known yet.
      application_type: "native",
      redirect_uris: ["http://127.0.0.1/login/oidc/callback"],
    },
  ],
  claims: { email: ["email", "email_verified"], profile: ["name", "preferred_username", "groups"] },
  conformIdTokenClaims: false,
  features: { devInteractions: { enabled: false } },
  findAccount: (_context, accountId) => ({ accountId, claims: readClaims }),
  pkce: { required: () => true },
});

async function finishInteraction(request, response) {
  const accountId = readClaims().sub;
  const grant = new provider.Grant({ accountId, clientId: "legate" });
  grant.addOIDCScope("openid profile email");
  await provider.interactionFinished(request, response, {
    login: { accountId },
    consent: { grantId: await grant.save() },
  });
}

const serveProtocol = provider.callback();
server.on("request", (request, response) => {
  if (request.url.startsWith("/auth")) {
    clockOffsetMillis = readClaims().clock_offset_millis ?? 0;
  }
  (request.url.startsWith("/interaction/") ? finishInteraction : serveProtocol)(request, response);
});
// The pipe closes when the test's JVM exits, however it exits.
process.stdin.on("close", () => process.exit()).resume();
console.log(issuer);
