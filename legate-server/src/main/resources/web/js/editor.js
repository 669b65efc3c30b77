// The Markdown editor: preview, submission by keyboard, and text that survives a page load.

import { delegateEvent, fetchFragment, findElement, reportFailure, requireType } from "./dom.js";
import { discardUnsentText, toggleEditing } from "./unsent.js";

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
    discardUnsentText(canceledForm);
  }
  const container = requireType(button.closest("[data-editable]"), HTMLElement);
  toggleEditing(container);
  container.querySelector("textarea")?.focus();
});
