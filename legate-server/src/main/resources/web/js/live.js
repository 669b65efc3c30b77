// Keeps an open page current: its live parts, pending marks and what depends on a site link.

import { fetchFragment, findElement, findElements, observeElements, sendRequest } from "./dom.js";

const POLL_INTERVAL_MILLIS = 10_000;
const POLL_TIMEOUT_MILLIS = 30_000;

/** Long enough for a record to reach the primary and be acknowledged. */
const FINALITY_DELAY_MILLIS = 1000;

/** @type {WeakMap<HTMLElement, string>} */
const lastVersions = new WeakMap();
let finalityTimer = 0;
let lastPoll = Promise.resolve();

/**
 * Updates each part whose `data-live` is `url` from the element with the same ID at that URL.
 * @param {string} url
 * @param {AbortSignal} signal
 */
async function refreshParts(url, signal) {
  const parts = findElements(`[data-live="${CSS.escape(url)}"]`);
  const fragment = await fetchFragment(url, { signal }).catch((error) => {
    // A deferred part is about another project, whose deletion does not outdate this page.
    if (error.cause === 404 && parts.every((part) => part.hasAttribute("data-deferred"))) {
      return null;
    }
    throw error;
  });
  for (const part of findElements(`[data-live="${CSS.escape(url)}"]`)) {
    if (fragment === null) {
      lastVersions.delete(part);
      part.replaceChildren("No longer exists");
      continue;
    }
    const replacement = fragment.getElementById(part.id) ?? document.createElement("div");
    // An unchanged part is skipped, so that it keeps the focus and is not announced again.
    if (lastVersions.get(part) !== replacement.outerHTML) {
      lastVersions.set(part, replacement.outerHTML);
      part.className = replacement.className;
      part.replaceChildren(...replacement.childNodes);
    }
  }
}

/** @param {AbortSignal} signal */
async function refreshPendingMarks(signal) {
  const marks = findElements(".pending[data-sequence]");
  const url = findElement("[data-finality-url]")?.dataset.finalityUrl;
  if (marks.length > 0 && url) {
    const sequences = new Set(marks.map((mark) => mark.dataset.sequence));
    const response = await sendRequest(`${url}?of=${[...sequences].join(",")}`, { signal });
    const finalSequences = await response.json();
    for (const mark of marks.filter((candidate) =>
      finalSequences.includes(Number(candidate.dataset.sequence)),
    )) {
      mark.nextElementSibling?.removeAttribute("hidden");
      mark.remove();
    }
  }
}

function applyLinkState() {
  const unreachableSites = findElement(".site-link")?.dataset.unreachableSites?.split(" ") ?? [];
  for (const control of findElements("[data-required-site]")) {
    control.toggleAttribute(
      "disabled",
      unreachableSites.includes(control.dataset.requiredSite ?? ""),
    );
  }
  for (const notice of findElements("[data-if-unreachable]")) {
    notice.hidden = !unreachableSites.includes(notice.dataset.ifUnreachable ?? "");
  }
}

async function pollServer() {
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MILLIS);
  const urls = new Set(findElements("[data-live]").map((part) => part.dataset.live ?? ""));
  const results = await Promise.allSettled([
    refreshPendingMarks(signal),
    ...[...urls].map((url) => refreshParts(url, signal)),
  ]);
  applyLinkState();
  findElement("#outdated-banner")?.toggleAttribute(
    "hidden",
    results.every((result) => result.status === "fulfilled"),
  );
}

// Polls run one at a time, so that an older response never replaces a newer one.
function requestPoll() {
  if (!document.hidden) {
    lastPoll = lastPoll.then(pollServer);
  }
}

function schedulePoll() {
  setTimeout(() => {
    requestPoll();
    lastPoll.then(schedulePoll);
  }, POLL_INTERVAL_MILLIS);
}

schedulePoll();
document.addEventListener("visibilitychange", requestPoll);
document.addEventListener("region-refreshed", requestPoll);

observeElements(".pending[data-sequence]", () => {
  clearTimeout(finalityTimer);
  finalityTimer = setTimeout(requestPoll, FINALITY_DELAY_MILLIS);
});

if (findElement("[data-deferred]")) {
  requestPoll();
}
