// Starts a comment on a file, a line, or a range selected by dragging or with the Shift key.

import { getFile } from "./diff.js";
import { delegateEvent, findElement, findElements, requireType } from "./dom.js";
import { discardSavedText } from "./editor.js";

const LINE_NUMBER_SELECTOR = "[data-commentable] .number";

/** @type {HTMLElement | null} The code cell where the current selection started. */
let anchorCell = null;
/** @type {HTMLElement[]} */
let selectedCells = [];
let dragging = false;

/** @param {HTMLElement} numberCell */
function getCodeCell(numberCell) {
  const next = requireType(numberCell.nextElementSibling, HTMLElement);
  return next.matches(".code") ? next : requireType(next.nextElementSibling, HTMLElement);
}

/** @param {HTMLElement} cell */
function getSide(cell) {
  return cell.dataset.new ? "new" : "old";
}

/** @param {HTMLElement[]} cells */
function setSelection(cells) {
  selectedCells.forEach((cell) => cell.classList.remove("selected"));
  selectedCells = cells;
  selectedCells.forEach((cell) => cell.classList.add("selected"));
}

/**
 * Selects `cell`, or with `extend` all lines between the anchor and `cell` on the anchor's side.
 * @param {HTMLElement} cell
 * @param {boolean} extend
 */
export function selectLine(cell, extend) {
  if (!extend || !anchorCell?.matches(".selected") || !getFile(cell).contains(anchorCell)) {
    anchorCell = cell;
  }
  const side = getSide(anchorCell);
  const [first, last] = [anchorCell, cell]
    .map((end) => Number(end.dataset[side]))
    .sort((a, b) => a - b);
  const cells = findElements(`.code[data-${side}]`, getFile(cell)).filter((candidate) => {
    const line = Number(candidate.dataset[side]);
    return line >= first && line <= last;
  });
  // A range across hidden lines is ignored, because a suggestion would silently delete them.
  if (cells.length === last - first + 1) {
    setSelection(cells);
  }
}

export function clearSelection() {
  setSelection([]);
}

/**
 * Returns the container for the threads below `cell`, with the ID that the server gives it.
 * @param {HTMLElement} cell
 * @param {"old" | "new"} side
 */
function getOrCreateRegion(cell, side) {
  const id = `${getFile(cell).id}-${side}-${cell.dataset[side]}`;
  const existing = document.getElementById(id);
  if (existing) {
    return existing;
  }
  const split = cell.closest("table.split") !== null;
  const row = document.createElement("tr");
  row.className = "annotations";
  for (const columnCount of split ? [2, 2] : [3]) {
    row.insertCell().colSpan = columnCount;
  }
  const region = Object.assign(document.createElement("div"), { id, className: "annotation" });
  region.dataset.region = "";
  row.cells[split && side === "new" ? 1 : 0].append(region);
  cell.parentElement?.after(row);
  return region;
}

/**
 * @param {HTMLElement} region
 * @param {"old" | "new"} side
 * @param {HTMLElement[]} cells the lines to comment on; none for the whole file
 */
function openForm(region, side, cells) {
  for (const other of findElements(".new-comment")) {
    if (!other.querySelector("textarea")?.value) {
      other.remove();
    }
  }
  if (!findElement(".new-comment", region)) {
    region.append(
      requireType(findElement("#new-comment"), HTMLTemplateElement).content.cloneNode(true),
    );
  }
  const form = requireType(findElement(".new-comment", region), HTMLFormElement);
  const startLine = cells.at(0)?.dataset[side] ?? "0";
  const line = cells.at(-1)?.dataset[side] ?? "0";
  const fields = { path: getFile(region).dataset.path ?? "", side, start_line: startLine, line };
  for (const [name, value] of Object.entries(fields)) {
    requireType(form.elements.namedItem(name), HTMLInputElement).value = value;
  }
  const range = cells.length > 1 ? `lines ${startLine} to ${line}` : `line ${line}`;
  findElement("[data-range]", form)?.replaceChildren(cells.length ? range : "this file");
  const suggestButton = requireType(findElement("[data-suggest]", form), HTMLElement);
  suggestButton.hidden = side === "old" || cells.length === 0;
  suggestButton.dataset.suggest = cells.map((cell) => cell.textContent).join("\n");
  form.querySelector("textarea")?.focus();
}

export function commentOnSelection() {
  const lastCell = selectedCells.at(-1);
  if (anchorCell && lastCell?.closest("[data-commentable]")) {
    const side = getSide(anchorCell);
    openForm(getOrCreateRegion(lastCell, side), side, selectedCells);
  }
}

delegateEvent("mousedown", LINE_NUMBER_SELECTOR, (numberCell, event) => {
  if (event.button === 0) {
    event.preventDefault();
    dragging = true;
    selectLine(getCodeCell(numberCell), event.shiftKey);
  }
});

delegateEvent(
  "mouseover",
  LINE_NUMBER_SELECTOR,
  (numberCell) => dragging && selectLine(getCodeCell(numberCell), true),
);

document.addEventListener("mouseup", () => {
  if (dragging) {
    dragging = false;
    commentOnSelection();
  }
});

document.addEventListener("form-accepted", clearSelection);

delegateEvent("click", "[data-comment-on-file]", (button) =>
  openForm(
    requireType(findElement(":scope > .annotation", getFile(button)), HTMLElement),
    "new",
    [],
  ),
);

delegateEvent("click", "[data-cancel-comment]", (button) => {
  const form = requireType(button.closest("form"), HTMLFormElement);
  discardSavedText(form);
  form.remove();
  clearSelection();
});

delegateEvent("click", "[data-suggest]", (button) => {
  const textarea = requireType(
    button.closest("form")?.querySelector("textarea"),
    HTMLTextAreaElement,
  );
  const lines = button.dataset.suggest ?? "";
  // The fence must be longer than any run of backticks in the lines.
  const fence = "`".repeat(Math.max(2, ...(lines.match(/`+/g) ?? []).map((run) => run.length)) + 1);
  textarea.value += `${textarea.value ? "\n" : ""}${fence}suggestion\n${lines}\n${fence}`;
  textarea.dispatchEvent(new Event("input", { bubbles: true }));
  textarea.focus();
  textarea.selectionEnd = textarea.value.length - fence.length - 1;
});
