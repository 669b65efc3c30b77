// The Markdown editor: preview, submission by keyboard, and text that survives a page load.

import {
  delegateEvent,
  fetchFragment,
  findElement,
  findElements,
  observeElements,
  reportFailure,
  requireType,
} from "./dom.js";

/** @param {HTMLTextAreaElement} textarea */
function getStorageKey(textarea) {
  const scope = textarea.closest(".comment[id], .thread[id], [data-region]")?.id;
  return [
    "editor",
    document.body.dataset.user,
    location.pathname,
    textarea.form?.getAttribute("action"),
    scope,
  ].join(" ");
}

/** @param {Element} form */
export function discardSavedText(form) {
  for (const textarea of form.querySelectorAll("textarea")) {
    sessionStorage.removeItem(textarea.dataset.storageKey ?? "");
  }
}

observeElements(".editor textarea", (element) => {
  const textarea = requireType(element, HTMLTextAreaElement);
  textarea.dataset.storageKey = getStorageKey(textarea);
  textarea.value = sessionStorage.getItem(textarea.dataset.storageKey) ?? textarea.value;
});

delegateEvent("input", ".editor textarea", (element) => {
  const textarea = requireType(element, HTMLTextAreaElement);
  sessionStorage.setItem(getStorageKey(textarea), textarea.value);
});

document.addEventListener("form-accepted", (event) =>
  discardSavedText(/** @type {CustomEvent} */ (event).detail),
);

delegateEvent("keydown", ".editor textarea", (textarea, event) => {
  const form = textarea.closest("form");
  if (form && event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    form.requestSubmit(findElement("button.primary", form));
  }
});

delegateEvent("click", "[data-toggle-preview]", async (button) => {
  const editor = requireType(button.closest(".editor"), HTMLElement);
  const textarea = requireType(editor.querySelector("textarea"), HTMLTextAreaElement);
  const preview = requireType(editor.querySelector(".editor-preview"), HTMLElement);
  const showPreview = !textarea.hidden;
  await reportFailure(editor, async () => {
    if (showPreview) {
      const body = new URLSearchParams({ body: textarea.value });
      preview.replaceChildren(
        await fetchFragment(button.dataset.togglePreview ?? "", { method: "POST", body }),
      );
    }
    textarea.hidden = showPreview;
    preview.hidden = !showPreview;
    button.textContent = showPreview ? "Write" : "Preview";
  });
});

delegateEvent("click", "[data-toggle-edit]", (button) => {
  const canceledForm = button.closest(".editor")?.closest("form");
  if (canceledForm) {
    canceledForm.reset();
    discardSavedText(canceledForm);
  }
  const container = requireType(button.closest("[data-editable]"), HTMLElement);
  findElements("[data-edit-part]", container).forEach((part) => (part.hidden = !part.hidden));
  container.querySelector("textarea")?.focus();
});
