// Keyboard shortcuts. The dialog in layout/shortcuts.jte lists them.

import { clearSelection, commentOnSelection, selectLine } from "./comments.js";
import { closeMenus } from "./controls.js";
import { isInViewport, loadFile } from "./diff.js";
import { delegateEvent, findElement, findElements, requireType } from "./dom.js";

// One cell for each row: the new side of a split row, or the old side if it has no other.
const LINE_SELECTOR = ".file .code:not(:has(~ .code))";
const COMMENTED_FILE_SELECTOR = ".file:has([data-has-threads]:not([hidden]))";
const CHANGED_ROW = "tr.changed";
const CHANGE_SELECTOR = `.file ${CHANGED_ROW}:not(${CHANGED_ROW} + *) > .code:not(:has(~ .code))`;

/** @type {HTMLElement | null} The line, thread, file or list item that shortcuts act on. */
let cursor = null;
let prefix = "";

/** @param {HTMLElement} element */
function setCursor(element) {
  cursor?.classList.remove("cursor");
  findElement(".file.current")?.classList.remove("current");
  cursor = element;
  cursor.classList.add("cursor");
  cursor.closest(".file")?.classList.add("current");
}

/**
 * Returns the next or previous visible match.
 * @param {string} selector
 * @param {1 | -1} direction
 */
function findNext(selector, direction) {
  const candidates = direction > 0 ? findElements(selector) : findElements(selector).reverse();
  const position =
    direction > 0 ? Node.DOCUMENT_POSITION_FOLLOWING : Node.DOCUMENT_POSITION_PRECEDING;
  const origin = cursor?.isConnected ? cursor : null;
  return candidates.find(
    (candidate) =>
      (!origin ||
        (origin.compareDocumentPosition(candidate) & position && !candidate.contains(origin))) &&
      candidate.checkVisibility(),
  );
}

/**
 * Moves the cursor to the next or previous visible match, and returns whether there is one.
 * @param {string} selector
 * @param {1 | -1} direction
 */
function moveCursor(selector, direction) {
  const target = findNext(selector, direction);
  if (target) {
    setCursor(target);
    if (!target.matches("a")) {
      target.tabIndex = -1;
    }
    target.focus({ preventScroll: true });
    target.scrollIntoView({ block: target.matches(".file") ? "start" : "nearest" });
  }
  return target !== undefined;
}

/**
 * Like moveCursor, but first loads each file that comes before the match and may have one.
 * @param {string} selector
 * @param {string} fileSelector the files that may have a match
 * @param {1 | -1} direction
 */
async function moveAcrossFiles(selector, fileSelector, direction) {
  const candidateSelector = `${selector}, ${fileSelector} > .file-body[data-lazy]`;
  let next = findNext(candidateSelector, direction);
  while (next?.matches(".file-body")) {
    await loadFile(next);
    if (next.isConnected) {
      // The placeholder shows the failure.
      next.scrollIntoView({ block: "nearest" });
      return;
    }
    next = findNext(candidateSelector, direction);
  }
  moveCursor(selector, direction);
}

/** @param {1 | -1} direction */
function moveLine(direction) {
  clearSelection();
  moveCursor(`${LINE_SELECTOR}, .item-list .title-link`, direction);
}

/** @param {1 | -1} direction */
function moveFile(direction) {
  if (!moveCursor(".file", direction)) {
    findElement(`.diff-layout a[rel=${direction > 0 ? "next" : "prev"}]`)?.click();
  }
}

/** Selects the cursor's line unless it is part of the selection, and returns whether it is a line. */
function selectCursorLine() {
  if (cursor?.matches(".code:not(.selected)")) {
    selectLine(cursor, false);
  }
  return cursor?.matches(".code") ?? false;
}

/** @param {1 | -1} direction */
function extendSelection(direction) {
  if (selectCursorLine() && moveCursor(LINE_SELECTOR, direction) && cursor) {
    selectLine(cursor, true);
  }
}

/**
 * Acts on the cursor's file, or on the first one on screen if the user has scrolled away from that.
 * @param {string} selector
 */
function clickInCurrentFile(selector) {
  const file = [...findElements(".file.current"), ...findElements(".file")].find(isInViewport);
  if (file) {
    findElement(selector, file)?.click();
  }
}

function showHelp() {
  closeMenus();
  requireType(findElement("#shortcuts"), HTMLDialogElement).showModal();
}

/** @type {Map<string, () => unknown>} Any other key clicks the element whose data-shortcut names it. */
const actions = new Map([
  ["j", () => moveLine(1)],
  ["k", () => moveLine(-1)],
  ["J", () => extendSelection(1)],
  ["K", () => extendSelection(-1)],
  ["n", () => moveAcrossFiles(CHANGE_SELECTOR, ".file", 1)],
  ["p", () => moveAcrossFiles(CHANGE_SELECTOR, ".file", -1)],
  ["N", () => moveAcrossFiles(".thread", COMMENTED_FILE_SELECTOR, 1)],
  ["P", () => moveAcrossFiles(".thread", COMMENTED_FILE_SELECTOR, -1)],
  ["]", () => moveFile(1)],
  ["[", () => moveFile(-1)],
  ["c", () => selectCursorLine() && commentOnSelection()],
  ["v", () => clickInCurrentFile("[data-viewed-url]")],
  ["x", () => clickInCurrentFile("[data-toggle-file]")],
  ["f", () => findElement(".file-tree input")?.focus()],
  ["/", () => findElements("input[name=q]").at(-1)?.focus()],
  ["?", showHelp],
]);

document.addEventListener("keydown", (event) => {
  if (event.key === "Escape") {
    closeMenus();
    return;
  }
  const typing =
    event.target instanceof Element &&
    event.target.matches("textarea, select, input:not([type=checkbox])");
  // Some layouts, such as German, type brackets with AltGr, which also reports Ctrl and Alt.
  const modified =
    (event.ctrlKey || event.metaKey || event.altKey) && !event.getModifierState("AltGraph");
  if (typing || modified || !findElement("#shortcuts")) {
    return;
  }
  const keys = prefix + event.key;
  prefix = keys === "g" ? "g " : "";
  const target = findElement(`[data-shortcut="${CSS.escape(keys)}"]`);
  const action = actions.get(keys) ?? (target && (() => target.click()));
  if (action) {
    event.preventDefault();
    action();
  }
});

function moveCursorToFragment() {
  const target = document.getElementById(location.hash.slice(1));
  if (target) {
    setCursor(target);
  }
}

moveCursorToFragment();
addEventListener("hashchange", moveCursorToFragment);
delegateEvent("click", ".file .code", setCursor);
delegateEvent("click", "[data-show-shortcuts]", showHelp);
