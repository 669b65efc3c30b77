// Keeps what was typed into a form with an editor, until the form is accepted or canceled.

import { delegateEvent, findElements, observeElements, requireType } from "./dom.js";

const FORM_SELECTOR = "form:has(.editor, [data-keep-text])";
const MAX_EXCERPT_LENGTH = 80;
const KEY_PREFIX = `unsent ${document.body.dataset.user} `;

/**
 * Identifies a form on every page that shows it: its action, with the `data-key` fields as a query.
 * @param {HTMLFormElement} form
 */
export function getFormKey(form) {
  const fields = findElements("[data-key]", form).map((field) =>
    requireType(field, HTMLInputElement),
  );
  const query = new URLSearchParams(fields.map((field) => [field.name, field.value]));
  return `${KEY_PREFIX}${form.getAttribute("action")}?${query}`;
}

/**
 * Returns the unsent forms whose action starts with `prefix`, whether or not this page shows them.
 * @param {string} prefix
 */
export function listUnsentForms(prefix) {
  return Object.entries(sessionStorage)
    .filter(([key]) => key.startsWith(KEY_PREFIX + prefix))
    .map(([key, value]) => {
      const url = new URL(key.slice(KEY_PREFIX.length), location.href);
      return {
        action: url.pathname,
        keyFields: url.searchParams,
        fields: new URLSearchParams(value),
      };
    });
}

/** @param {HTMLFormElement} form */
export function discardUnsentText(form) {
  sessionStorage.removeItem(getFormKey(form));
}

/**
 * Switches between the text in `container` and the form that edits it.
 * @param {Element} container
 */
export function toggleEditing(container) {
  findElements("[data-edit-part]", container).forEach((part) => (part.hidden = !part.hidden));
}

/**
 * @param {HTMLFormElement} form
 * @param {string} name
 */
function findField(form, name) {
  const field = form.elements.namedItem(name);
  return field instanceof HTMLInputElement || field instanceof HTMLTextAreaElement ? field : null;
}

/** @param {HTMLFormElement} form */
function saveText(form) {
  const saved = new URLSearchParams();
  for (const name of new FormData(form).keys()) {
    const field = findField(form, name);
    if (field && field.value !== field.defaultValue) {
      saved.set(name, field.value);
      // The text stays an edit of the version that its author saw, also after a reload.
      const original = findField(form, `original.${name}`);
      if (original) {
        saved.set(original.name, original.value);
      }
    }
  }
  if (saved.size > 0) {
    sessionStorage.setItem(getFormKey(form), String(saved));
  } else {
    discardUnsentText(form);
  }
}

/** @param {HTMLFormElement} form */
function restoreText(form) {
  new URLSearchParams(sessionStorage.getItem(getFormKey(form)) ?? "").forEach((value, name) => {
    const field = findField(form, name);
    if (field) {
      field.value = value;
      field.closest(".disclosure")?.setAttribute("open", "");
      field.closest(".thread")?.setAttribute("open", "");
      const editable = field.closest("[data-edit-part][hidden]")?.closest("[data-editable]");
      if (editable) {
        toggleEditing(editable);
      }
    }
  });
}

observeElements(FORM_SELECTOR, (form) => restoreText(requireType(form, HTMLFormElement)));

delegateEvent("input", FORM_SELECTOR, (form) => saveText(requireType(form, HTMLFormElement)));

/**
 * Returns the question to ask if publishing with `button` would omit typed comments.
 * @param {HTMLElement} button
 */
export function findUnsentWarning(button) {
  const reviewUrl = button.dataset.publishes;
  const excerpts = (reviewUrl ? listUnsentForms(`${reviewUrl}/`) : [])
    .filter(({ action }) => action !== button.closest("form")?.getAttribute("action"))
    .flatMap(({ fields }) => fields.getAll("body"))
    .map((text) => `• ${text.replace(/\s+/g, " ").slice(0, MAX_EXCERPT_LENGTH)}`);
  return excerpts.length > 0
    ? `These comments are typed but not saved:\n\n${excerpts.join("\n")}\n\nPublish the review without them?`
    : undefined;
}
