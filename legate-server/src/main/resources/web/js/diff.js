// The list of changed files: lazy loading, expandable context, collapsing and viewed marks.

import {
  delegateEvent,
  fetchFragment,
  findElement,
  findElements,
  observeVisibility,
  reportFailure,
  requireType,
  sendRequest,
} from "./dom.js";

/** @param {Element} element */
export function getFile(element) {
  return requireType(element.closest(".file"), HTMLElement);
}

/** @param {Element} element */
export function isInViewport(element) {
  const { top, bottom } = element.getBoundingClientRect();
  // The toolbar is sticky, and covers what scrolls below it.
  const toolbarBottom = findElement(".diff-toolbar")?.getBoundingClientRect().bottom ?? 0;
  return top < innerHeight && bottom > Math.max(0, toolbarBottom);
}

/** @type {WeakMap<HTMLElement, Promise<void>>} */
const pendingLoads = new WeakMap();

/**
 * Starts at most one request at a time for a file.
 * @param {HTMLElement} body the placeholder of a file's lines
 */
export function loadFile(body) {
  const load = pendingLoads.get(body) ?? fetchFile(body).finally(() => pendingLoads.delete(body));
  pendingLoads.set(body, load);
  return load;
}

/** @param {HTMLElement} body */
async function fetchFile(body) {
  const sourceUrl = getFile(body).dataset.source ?? "";
  await reportFailure(body, async () => {
    const fragment = await fetchFragment(sourceUrl);
    // The browser's scroll anchoring may pick the placeholder, and lose the position with it.
    const anchor = [
      ...findElements(".file.current"),
      ...findElements(".file-body:not([data-lazy])"),
    ].find(isInViewport);
    const top = anchor?.getBoundingClientRect().top ?? 0;
    const region = findElement(":scope > .annotation:not(:has(.thread))", getFile(body));
    region?.prepend(...findElements(".file > .annotation > *", fragment));
    getFile(body).dataset.threadsVersion = findElement(".file", fragment)?.dataset.threadsVersion;
    body.replaceWith(requireType(fragment.querySelector(".file-body"), HTMLElement));
    scrollBy(0, (anchor?.getBoundingClientRect().top ?? 0) - top);
    document.dispatchEvent(new Event("file-loaded"));
  });
}

/**
 * @param {HTMLElement} file
 * @param {boolean} collapsed
 */
function setCollapsed(file, collapsed) {
  const startsAboveViewport = file.getBoundingClientRect().top < 0;
  file.classList.toggle("collapsed", collapsed);
  findElement("[data-toggle-file]", file)?.setAttribute("aria-expanded", String(!collapsed));
  if (collapsed && startsAboveViewport) {
    file.scrollIntoView();
  }
}

observeVisibility(".file-body[data-lazy]", loadFile);

delegateEvent("click", "[data-toggle-file]", (button) =>
  setCollapsed(getFile(button), button.ariaExpanded === "true"),
);

delegateEvent("click", "[data-expand]", async (button) => {
  const gap = requireType(button.closest("tbody"), HTMLElement);
  const url = `${getFile(gap).dataset.source}&${button.dataset.expand}`;
  await reportFailure(requireType(button.parentElement, HTMLElement), async () =>
    gap.replaceWith(await fetchFragment(url)),
  );
});

delegateEvent("change", "[data-viewed-url]", async (element) => {
  const checkbox = requireType(element, HTMLInputElement);
  const file = getFile(checkbox);
  const viewed = checkbox.checked;
  const body = new URLSearchParams({ path: file.dataset.path ?? "", viewed: String(viewed) });
  if (
    !(await reportFailure(file, () =>
      sendRequest(checkbox.dataset.viewedUrl ?? "", { method: "POST", body }),
    ))
  ) {
    checkbox.checked = !viewed;
    return;
  }
  setCollapsed(file, viewed);
  findElement(`.file-tree a[href="#${file.id}"]`)?.classList.toggle("viewed", viewed);
  findElement("#viewed-count")?.replaceChildren(
    String(document.querySelectorAll(".file-tree .viewed").length),
  );
});
