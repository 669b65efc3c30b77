// Keeps what was typed or chosen in a form with an editor or settings, until the form is accepted or canceled.

import { delegateEvent, findElements, observeElements, requireType } from "./dom.js";

const FORM_SELECTOR = "form:has(.editor, [data-keep-text])";
const MAX_EXCERPT_LENGTH = 80;
const OMITTED_MARK = "omitted";
const KEY_PREFIX = `unsent ${document.body.dataset.user} `;
const PROJECT_ID = document.body.dataset.csrfToken?.split(".")[1];

/**
 * Replaces the project's name in `path` with its ID, because names change and are reused.
 * @param {string | null | undefined} path
 */
function toStablePath(path) {
  return (PROJECT_ID ? path?.replace(/^\/[^/]+\/[^/?]+/, `/${PROJECT_ID}`) : path) ?? "";
}

/**
 * Identifies a form on every page that shows it: its action, with the `data-key` fields as a query.
 * @param {HTMLFormElement} form
 */
export function getFormKey(form) {
  const fields = findElements("[data-key]", form).map((field) =>
    requireType(field, HTMLInputElement),
  );
  const query = new URLSearchParams(fields.map((field) => [field.name, field.value]));
  return `${KEY_PREFIX}${toStablePath(form.getAttribute("action"))}?${query}`;
}

/**
 * Returns the unsent forms whose action starts with `prefix`, whether or not this page shows them.
 * @param {string} prefix
 */
export function listUnsentForms(prefix) {
  return Object.entries(sessionStorage)
    .filter(([key]) => key.startsWith(KEY_PREFIX + toStablePath(prefix)))
    .map(([key, value]) => {
      const url = new URL(key.slice(KEY_PREFIX.length), location.href);
      return {
        key,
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
 * Returns the fields that a user edits, except secrets, which must not reach the storage.
 * @param {HTMLFormElement} form
 */
function listFields(form) {
  return [...form.elements]
    .filter(
      (field) =>
        field instanceof HTMLInputElement ||
        field instanceof HTMLTextAreaElement ||
        field instanceof HTMLSelectElement,
    )
    .filter((field) => field.name && field.type !== "hidden" && field.type !== "password");
}

/** @typedef {ReturnType<typeof listFields>[number]} Field */

/**
 * @param {Field} field
 * @returns {field is HTMLInputElement & {type: "checkbox" | "radio"}}
 */
function isChoice(field) {
  return field.type === "checkbox" || field.type === "radio";
}

/** @param {Field} field */
function isChanged(field) {
  if (field instanceof HTMLSelectElement) {
    const defaultIndex = [...field.options].findIndex((option) => option.defaultSelected);
    return field.length > 0 && field.selectedIndex !== Math.max(0, defaultIndex);
  }
  return isChoice(field)
    ? field.checked !== field.defaultChecked
    : field.value !== field.defaultValue;
}

/**
 * A choice is restored only inside the same `data-scope`, such as the revision of a vote.
 * @param {Field} field
 */
function getFieldKey(field) {
  const scope = field.closest("[data-scope]")?.getAttribute("data-scope") ?? "";
  return isChoice(field) ? `${field.name} ${field.value} ${scope}` : field.name;
}

/**
 * @param {HTMLFormElement} form
 * @param {Field} field
 */
function findOriginal(form, field) {
  const original = form.elements.namedItem(`original.${field.name}`);
  return original instanceof HTMLInputElement ? original : null;
}

/** @param {HTMLFormElement} form */
function hasTypedSecret(form) {
  return findElements("[type=password]", form).some(
    (field) => requireType(field, HTMLInputElement).value !== "",
  );
}

/** @param {HTMLFormElement} form */
export function hasUnsentText(form) {
  return listFields(form).some(isChanged) || hasTypedSecret(form);
}

/** @param {HTMLFormElement} form */
function showUnsavedState(form) {
  const unsaved = hasUnsentText(form);
  findElements("[data-unsaved]", form).forEach((notice) => (notice.hidden = !unsaved));
  findElements("[data-requires-saved]", form).forEach((button) =>
    button.toggleAttribute("disabled", unsaved),
  );
}

/** @param {HTMLFormElement} form */
function saveText(form) {
  const saved = new URLSearchParams();
  for (const field of listFields(form).filter(isChanged)) {
    saved.set(getFieldKey(field), isChoice(field) ? String(field.checked) : field.value);
    // The text stays an edit of the version that its author saw, also after a reload.
    const original = findOriginal(form, field);
    if (original) {
      saved.set(original.name, original.value);
    }
  }
  if (saved.size > 0) {
    sessionStorage.setItem(getFormKey(form), String(saved));
  } else {
    discardUnsentText(form);
  }
  showUnsavedState(form);
}

/** @param {HTMLFormElement} form */
function restoreText(form) {
  const saved = new URLSearchParams(sessionStorage.getItem(getFormKey(form)) ?? "");
  for (const field of listFields(form)) {
    const value = saved.get(getFieldKey(field));
    if (value === null) {
      continue;
    }
    if (isChoice(field)) {
      field.checked = value === "true";
    } else if (
      !(field instanceof HTMLSelectElement) ||
      [...field.options].some((option) => option.value === value)
    ) {
      field.value = value;
    }
    const original = findOriginal(form, field);
    if (original && isChanged(field)) {
      original.value = saved.get(original.name) ?? original.value;
    }
    field.closest(".disclosure")?.setAttribute("open", "");
    field.closest(".thread")?.setAttribute("open", "");
    const editable = field.closest("[data-edit-part][hidden]")?.closest("[data-editable]");
    if (editable) {
      toggleEditing(editable);
    }
  }
  showUnsavedState(form);
}

observeElements(FORM_SELECTOR, (form) => restoreText(requireType(form, HTMLFormElement)));

delegateEvent("input", FORM_SELECTOR, (form) => saveText(requireType(form, HTMLFormElement)));

delegateEvent("click", "[data-unsaved] button", (button) => {
  const form = requireType(button.closest("form"), HTMLFormElement);
  form.reset();
  discardUnsentText(form);
  location.reload();
});

/**
 * Returns the question to ask if submitting `form` would lose a secret in another form.
 * @param {HTMLFormElement} form
 */
export function findSecretWarning(form) {
  return [...document.forms].some((other) => other !== form && hasTypedSecret(other))
    ? "The secret that you typed is not saved. Continue without it?"
    : undefined;
}

/** @param {HTMLElement} button */
function listOmittedForms(button) {
  const reviewUrl = button.dataset.publishes;
  return (reviewUrl ? listUnsentForms(`${reviewUrl}/`) : []).filter(
    ({ action, fields }) =>
      action !== toStablePath(button.closest("form")?.getAttribute("action")) &&
      !fields.has(OMITTED_MARK),
  );
}

/**
 * Stops the warning about these comments until they are edited. The form of one may be gone.
 * @param {HTMLElement} button
 */
export function acceptOmission(button) {
  for (const { key, fields } of listOmittedForms(button)) {
    sessionStorage.setItem(key, `${fields}&${OMITTED_MARK}`);
  }
}

/**
 * Returns the question to ask if publishing with `button` would omit typed comments.
 * @param {HTMLElement} button
 */
export function findUnsentWarning(button) {
  const excerpts = listOmittedForms(button)
    .flatMap(({ fields }) => fields.getAll("body"))
    .map((text) => `• ${text.replace(/\s+/g, " ").slice(0, MAX_EXCERPT_LENGTH)}`);
  return excerpts.length > 0
    ? `These comments are typed but not saved:\n\n${excerpts.join("\n")}\n\nPublish the review without them?`
    : undefined;
}
