// Small controls: menus, copy buttons, list filters and display preferences.

import {
  delegateEvent,
  fetchFragment,
  findElement,
  findElements,
  observeElements,
  requireType,
  sendRequest,
} from "./dom.js";

const PREFERENCE_MAX_AGE_SECONDS = 365 * 24 * 60 * 60;
const COMPLETED_FIELD_SELECTOR = "input[list], input:has(+ [data-options])";
const COPY_FEEDBACK_MILLIS = 1200;

/** @param {EventTarget | null} exception a node whose enclosing menu stays open */
export function closeMenus(exception = null) {
  for (const menu of findElements(".menu[open]")) {
    if (!(exception instanceof Node && menu.contains(exception))) {
      menu.removeAttribute("open");
    }
  }
}

document.addEventListener("pointerdown", (event) => closeMenus(event.target));

delegateEvent("click", ".menu > summary, .disclosure > summary", (summary) => {
  const field = summary.parentElement?.querySelector("textarea, input:not([type=hidden])");
  if (field instanceof HTMLElement) {
    requestAnimationFrame(() => field.focus());
  }
});

delegateEvent("click", "[data-copy]", async (button) => {
  const source = requireType(button.previousElementSibling, HTMLElement);
  // The clipboard API needs a secure context. Without one, the selection is ready to be copied.
  getSelection()?.selectAllChildren(source);
  if (isSecureContext) {
    await navigator.clipboard.writeText(source.textContent);
    button.dataset.copied = "";
    setTimeout(() => delete button.dataset.copied, COPY_FEEDBACK_MILLIS);
  }
});

// Preferences are cookies, so that the server renders them and the first paint is right.
delegateEvent("click", "[data-preference]", (element) => {
  const { dataset, value } = requireType(element, HTMLButtonElement);
  document.cookie = `${dataset.preference}=${value}; path=/; max-age=${PREFERENCE_MAX_AGE_SECONDS}; samesite=lax`;
  location.reload();
});

delegateEvent("input", "[data-filter]", (input) => {
  const query = requireType(input, HTMLInputElement).value.trim().toLowerCase();
  const list = requireType(input.nextElementSibling, HTMLElement);
  for (const link of findElements("a", list)) {
    const text = link.title || link.textContent;
    requireType(link.parentElement, HTMLElement).hidden = !text.toLowerCase().includes(query);
  }
  for (const directory of list.querySelectorAll("details")) {
    directory.open = directory.querySelector("li:not([hidden]) > a") !== null;
    directory.hidden = !directory.open;
  }
});

const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "long" });
observeElements("time", (time) => {
  time.title = timeFormat.format(new Date(requireType(time, HTMLTimeElement).dateTime));
});

/**
 * Fills the list of a field with the server's matches for the field's text.
 * @param {HTMLElement} element
 */
async function loadOptions(element) {
  const input = requireType(element, HTMLInputElement);
  const list = requireType(input.list ?? input.nextElementSibling, HTMLElement);
  const url = new URL(list.dataset.options ?? "", location.href);
  const query = input.value;
  url.searchParams.set("q", query);
  const options = await fetchFragment(url).catch(() => "");
  if (input.value === query) {
    list.replaceChildren(options);
  }
}

delegateEvent("focusin", COMPLETED_FIELD_SELECTOR, loadOptions);
delegateEvent("input", COMPLETED_FIELD_SELECTOR, loadOptions);

delegateEvent("keydown", ".menu-panel:has(> [data-options])", (panel, event) => {
  const stops = findElements("input, [data-options] a", panel);
  const index = stops.findIndex((stop) => stop === document.activeElement);
  if (event.key === "Enter" && index === 0 && !event.isComposing) {
    event.preventDefault();
    // The list may still show the matches of an earlier text.
    void loadOptions(requireType(stops[0], HTMLElement)).then(() =>
      findElement("[data-options] a", panel)?.click(),
    );
  } else if (event.key === "ArrowDown" || event.key === "ArrowUp") {
    event.preventDefault();
    stops[index + (event.key === "ArrowDown" ? 1 : -1)]?.focus();
  }
});

/** Follows a link to a comment or a thread that is on another page of the conversation. */
async function showLinkedComment() {
  const reviewUrl = findElement("#timeline")?.dataset.reviewUrl;
  const [, kind, id] = location.hash.match(/^#(comment|thread)-(\d+)$/) ?? [];
  if (reviewUrl && id && !findElement(location.hash)) {
    // A deleted comment leaves the conversation open.
    const response = await sendRequest(`${reviewUrl}/${kind}s/${id}`).catch(() => null);
    if (response) {
      location.replace(response.headers.get("Location") ?? response.url);
    }
  }
}

showLinkedComment();
addEventListener("hashchange", showLinkedComment);
