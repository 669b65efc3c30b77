// Keeps an open page current: its live parts, pending marks and what depends on a site link.

import { fetchFragment, findElement, findElements, observeElements, sendRequest } from "./dom.js";
import { patchPart } from "./patch.js";
import { refreshThreads } from "./threads.js";

const POLL_INTERVAL_MILLIS = 10_000;
const POLL_TIMEOUT_MILLIS = 30_000;

/** An open review must show a change within two seconds, of which its refresh takes a part. */
const CHANGE_CHECK_INTERVAL_MILLIS = 1000;

/** Long enough for a record to reach the primary and be acknowledged. */
const FINALITY_DELAY_MILLIS = 1000;

/** @type {"current" | "changed" | "failed"} Whether the displayed review needs a refresh. */
let reviewState = "current";
let isCheckingReview = false;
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
      part.replaceChildren("No longer exists");
    } else {
      patchPart(part, fragment);
    }
  }
}

/**
 * Updates the parts that have `data-follows-review`, and the threads of a diff.
 * @param {AbortSignal} signal
 */
async function refreshReview(signal) {
  if (reviewState === "current") {
    return;
  }
  reviewState = "current";
  const superseded = new Error("The response predates the result of a form.");
  const loadFragment = async (/** @type {string} */ url) => {
    const fragment = await fetchFragment(url, { signal });
    if (reviewState !== "current" || findElement("form[aria-busy]")) {
      throw superseded;
    }
    return fragment;
  };
  try {
    if (findElement("[data-follows-review]")) {
      const fragment = await loadFragment(location.href);
      findElements("[data-follows-review]").forEach((part) => patchPart(part, fragment));
    }
    await refreshThreads(loadFragment, signal);
  } catch (error) {
    reviewState = error === superseded ? "changed" : "failed";
    if (error !== superseded) {
      throw error;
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
    refreshReview(signal),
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

/**
 * Compares the review's change token, which is far cheaper to compute than the page.
 * @param {HTMLElement} review
 */
async function checkReview({ dataset }) {
  if (isCheckingReview || document.hidden) {
    return;
  }
  isCheckingReview = true;
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MILLIS);
  // The next poll reports a failure.
  const token = await sendRequest(dataset.changeTokenUrl ?? "", { signal })
    .then((response) => response.json())
    .catch(() => dataset.changeToken);
  if (token !== dataset.changeToken) {
    dataset.changeToken = token;
    reviewState = "changed";
  }
  if (reviewState === "changed") {
    requestPoll();
    await lastPoll;
  }
  isCheckingReview = false;
}

schedulePoll();
document.addEventListener("visibilitychange", requestPoll);
document.addEventListener("region-refreshed", () => {
  reviewState = "changed";
  requestPoll();
});

observeElements("[data-change-token]", (review) => {
  setInterval(() => checkReview(review), CHANGE_CHECK_INTERVAL_MILLIS);
  const loadedToken = review.dataset.changeToken;
  // The file's response may predate a change that was noticed while it loaded.
  document.addEventListener("file-loaded", () => {
    if (review.dataset.changeToken !== loadedToken) {
      reviewState = "changed";
    }
  });
});

observeElements(".pending[data-sequence]", () => {
  clearTimeout(finalityTimer);
  finalityTimer = setTimeout(requestPoll, FINALITY_DELAY_MILLIS);
});

if (findElement("[data-deferred]")) {
  requestPoll();
}
