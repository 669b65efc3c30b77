import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { Octokit } from "@octokit/rest";
import Ajv from "ajv";
import addFormats from "ajv-formats";

const descriptionFile = createRequire(import.meta.url).resolve(
  "@octokit/openapi/generated/ghes-3.19.json",
);
const description = JSON.parse(readFileSync(descriptionFile, "utf8"), convertNullable);
const ajv = addFormats(new Ajv({ strict: false, allErrors: true, logger: false }));
ajv.addSchema(description, "github", undefined, false);

/** Rewrites OpenAPI 3.0's `nullable`, which JSON Schema lacks. */
function convertNullable(_key, value) {
  if (value?.nullable !== true) {
    return value;
  }
  delete value.nullable;
  return { anyOf: [{ type: "null" }, value] };
}

function describeViolation({ method, url }, { status, data }) {
  const declared = description.paths[url]?.[method.toLowerCase()]?.responses[status];
  if (declared === undefined) {
    return "GitHub does not declare this status";
  }
  if (!declared.content?.["application/json"] || typeof data === "string") {
    return undefined;
  }
  const segments = [
    "paths",
    url,
    method.toLowerCase(),
    "responses",
    `${status}`,
    "content",
    "application/json",
    "schema",
  ];
  const pointer = segments.map((segment) => encodeURIComponent(segment.replaceAll("/", "~1")));
  const validate = ajv.getSchema(`github#/${pointer.join("/")}`);
  return validate(data) ? undefined : ajv.errorsText(validate.errors);
}

/** Returns an Octokit that appends each response that GitHub's schema rejects to `violations`. */
export function createValidatingClient(token, violations) {
  const ignore = () => {};
  const log = { debug: ignore, info: ignore, warn: ignore, error: ignore };
  const client = new Octokit({ baseUrl: process.env.API_URL, auth: token, log });
  client.hook.after("request", (response, request) => {
    // Pagination follows absolute URLs, whose routes the first page of other calls covers.
    const violation = request.url.startsWith("/") && describeViolation(request, response);
    if (violation) {
      violations.push(`${request.method} ${request.url} ${response.status}: ${violation}`);
    }
  });
  return client;
}
