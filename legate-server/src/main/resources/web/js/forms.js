// Submits forms in the background, so that a refusal appears beside the form and loses no text.

import {
  delegateEvent,
  fetchFragment,
  findElements,
  reportFailure,
  requireType,
  sendRequest,
} from "./dom.js";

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
 * Renders `region` again, leaving other open editors untouched.
 * @param {HTMLElement} region
 */
async function refreshRegion(region) {
  const sourceUrl = region.closest("[data-source]")?.getAttribute("data-source") ?? location.href;
  const fragment = await fetchFragment(sourceUrl);
  region.replaceChildren(...(fragment.getElementById(region.id)?.childNodes ?? []));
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
  const headers = { "Idempotency-Key": getIdempotencyKey(form, `${url} ${body}`) };
  const response = await sendRequest(url, { method: "POST", body, headers });
  const region = form.closest("[data-region]");
  if (region instanceof HTMLElement && !form.hasAttribute("data-reload")) {
    await refreshRegion(region);
  } else {
    form.reset();
    loadPage(new URL(response.headers.get("Location") ?? "", location.href));
  }
  failedAttempts.delete(form);
  document.dispatchEvent(new CustomEvent("form-accepted", { detail: form }));
}

delegateEvent("submit", "form[method=post]:not([data-native])", async (element, event) => {
  event.preventDefault();
  const form = requireType(element, HTMLFormElement);
  const question = event.submitter?.dataset.confirm;
  if (form.ariaBusy || (question && !confirm(question))) {
    return;
  }
  form.ariaBusy = "true";
  // After a success the form is about to be replaced, and stays busy to prevent a second submission.
  if (!(await reportFailure(form, () => submitForm(form, event.submitter)))) {
    form.ariaBusy = null;
  }
});

// The back-forward cache restores a page with its forms still busy.
addEventListener("pageshow", () =>
  findElements("form[aria-busy]").forEach((form) => (form.ariaBusy = null)),
);

delegateEvent("change", "form[data-submit-on-change]", (form) =>
  requireType(form, HTMLFormElement).requestSubmit(),
);
