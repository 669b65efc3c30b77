// Keeps parts of an open page current: the link's state, pending marks and included fragments.

import {
  fetchFragment,
  findElement,
  findElements,
  observeElements,
  parseHtml,
  reportFailure,
  sendRequest,
} from "./dom.js";

const POLL_INTERVAL_MILLIS = 30_000;

/** Long enough for a record to reach the primary and be acknowledged. */
const FINALITY_DELAY_MILLIS = 1000;

/** @type {WeakMap<HTMLElement, string>} */
const lastResponses = new WeakMap();
let finalityTimer = 0;

/** @param {HTMLElement} element */
async function refreshElement(element) {
  const html = await (await sendRequest(element.dataset.live ?? "")).text();
  // An unchanged response is skipped, so that a screen reader does not announce it again.
  if (lastResponses.get(element) !== html) {
    lastResponses.set(element, html);
    for (const replacement of parseHtml(html).children) {
      document.getElementById(replacement.id)?.replaceChildren(...replacement.childNodes);
    }
  }
}

async function refreshPendingMarks() {
  const marks = findElements(".pending[data-sequence]");
  const url = findElement("[data-finality-url]")?.dataset.finalityUrl;
  if (marks.length > 0 && url) {
    const finalSequence = await (await sendRequest(url)).json();
    for (const mark of marks.filter(
      (candidate) => Number(candidate.dataset.sequence) <= finalSequence,
    )) {
      mark.nextElementSibling?.removeAttribute("hidden");
      mark.remove();
    }
  }
}

// A failure leaves the page as it was rendered, until the next poll.
function refreshAll() {
  if (!document.hidden) {
    Promise.allSettled([refreshPendingMarks(), ...findElements("[data-live]").map(refreshElement)]);
  }
}

setInterval(refreshAll, POLL_INTERVAL_MILLIS);
document.addEventListener("visibilitychange", refreshAll);
document.addEventListener("region-refreshed", refreshAll);

observeElements(".pending[data-sequence]", () => {
  clearTimeout(finalityTimer);
  finalityTimer = setTimeout(refreshAll, FINALITY_DELAY_MILLIS);
});

observeElements("[data-include]", (element) =>
  reportFailure(element, async () =>
    element.append(await fetchFragment(element.dataset.include ?? "")),
  ),
);
