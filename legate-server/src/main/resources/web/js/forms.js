// Submits forms in the background, so that a refusal appears beside the form and loses no text.

import {
  delegateEvent,
  fetchFragment,
  findElement,
  findElements,
  parseHtml,
  reportFailure,
  requireType,
  sendRequest,
} from "./dom.js";
import {
  acceptOmission,
  discardUnsentText,
  findSecretWarning,
  findUnsentWarning,
} from "./unsent.js";

/** @type {WeakMap<HTMLFormElement, Map<string, string>>} The conflicts that the user was shown. */
const shownConflicts = new WeakMap();

/** @type {WeakMap<HTMLFormElement, {request: string, key: string}>} */
const failedAttempts = new WeakMap();

/**
 * Returns the same key for a retry of the same request, so an unknown outcome is safe to retry.
 * @param {HTMLFormElement} form
 * @param {string} request
 */
function getIdempotencyKey(form, request) {
  let attempt = failedAttempts.get(form);
  if (attempt?.request !== request) {
    attempt = { request, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    failedAttempts.set(form, attempt);
  }
  return attempt.key;
}

/**
 * Renders `region` again. Its other forms keep their text.
 * @param {HTMLElement} region
 */
async function refreshRegion(region) {
  const source = region.closest("[data-source]")?.getAttribute("data-source") ?? "";
  const url = new URL(source, location.href);
  url.searchParams.set("region", region.id);
  const fragment = await fetchFragment(url);
  region.replaceChildren(
    ...(fragment.getElementById(region.id)?.childNodes ?? []),
    ...findElements(".new-comment:not([aria-busy])", region),
  );
  document.dispatchEvent(new Event("region-refreshed"));
}

/** @param {URL} url */
function loadPage(url) {
  if (url.pathname === location.pathname && url.search === location.search) {
    // Assigning a URL that differs only in its fragment would not load anything.
    history.replaceState(null, "", url);
    location.reload();
  } else {
    location.assign(url);
  }
}

/**
 * @param {HTMLFormElement} form
 * @param {HTMLElement | null} submitter
 */
async function submitForm(form, submitter) {
  const url = submitter?.getAttribute("formaction") ?? form.getAttribute("action") ?? "";
  const body = new URLSearchParams();
  new FormData(form, submitter).forEach((value, name) => body.append(name, String(value)));
  const conflicts = shownConflicts.get(form) ?? new Map();
  shownConflicts.set(form, conflicts);
  conflicts.forEach((fingerprint, name) => body.set(name, fingerprint));
  const headers = { "Idempotency-Key": getIdempotencyKey(form, `${url} ${body}`) };
  const response = await sendRequest(url, { method: "POST", body, headers }, (failure) => {
    new URLSearchParams(failure.headers.get("Edit-Conflicts") ?? "").forEach((fingerprint, name) =>
      conflicts.set(name, fingerprint),
    );
    if (failure.headers.has("Idempotency-Key-Refused")) {
      failedAttempts.delete(form);
    }
  });
  failedAttempts.delete(form);
  discardUnsentText(form);
  if (submitter) {
    acceptOmission(submitter);
  }
  document.dispatchEvent(new Event("form-accepted"));
  if (response.status === 202) {
    // The text says what the request has not achieved.
    alert(await response.text());
  }
  const region = form.closest("[data-region]");
  const nextUrl = response.headers.get("Location");
  if (nextUrl === null) {
    // The response is a page that cannot be requested again, because it has a secret.
    const main = requireType(findElement("main", parseHtml(await response.text())), HTMLElement);
    findElement("main")?.replaceWith(main);
    scrollTo(0, 0);
  } else if (region instanceof HTMLElement && !form.hasAttribute("data-reload")) {
    // The form was accepted, so a failure here must not be shown as a refusal.
    await refreshRegion(region).catch(() => location.reload());
  } else {
    form.reset();
    loadPage(new URL(nextUrl, location.href));
  }
}

/**
 * @param {HTMLElement} form
 * @param {boolean} busy whether the form is being sent, so that text typed now would be lost
 */
function setBusy(form, busy) {
  form.ariaBusy = busy ? "true" : null;
  form.querySelectorAll("textarea").forEach((textarea) => (textarea.readOnly = busy));
}

delegateEvent("submit", "form[method=post]", async (element, event) => {
  event.preventDefault();
  const form = requireType(element, HTMLFormElement);
  const { submitter } = event;
  const question =
    submitter &&
    (submitter.dataset.confirm ?? findUnsentWarning(submitter) ?? findSecretWarning(form));
  if (form.ariaBusy || (question && !confirm(question))) {
    return;
  }
  setBusy(form, true);
  // After a success the form is about to be replaced, and stays busy to prevent a second submission.
  if (!(await reportFailure(form, () => submitForm(form, submitter)))) {
    setBusy(form, false);
  }
});

// After a quick response, the second half of a double click would hit whatever replaced the form.
delegateEvent("click", "form[method=post] button:not([type=button])", (_, event) => {
  if (event.detail > 1) {
    event.preventDefault();
  }
});

// The back-forward cache restores a page with its forms still busy.
addEventListener("pageshow", () =>
  findElements("form[aria-busy]").forEach((form) => setBusy(form, false)),
);

delegateEvent("change", "form[data-submit-on-change]", (form) =>
  requireType(form, HTMLFormElement).requestSubmit(),
);
