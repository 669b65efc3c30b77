// Starts a comment on a file, a line, or a range selected by dragging or with the Shift key.

import { getFile } from "./diff.js";
import { delegateEvent, findElement, findElements, requireType } from "./dom.js";
import { discardUnsentText, getFormKey, listUnsentForms } from "./unsent.js";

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
 * Returns the cells of a range, or none if it has hidden lines, which a suggestion would delete.
 * @param {HTMLElement} file
 * @param {"old" | "new"} side
 * @param {number} first
 * @param {number} last
 */
function findLines(file, side, first, last) {
  const cells = findElements(`.code[data-${side}]`, file).filter((candidate) => {
    const line = Number(candidate.dataset[side]);
    return line >= first && line <= last;
  });
  return cells.length === last - first + 1 ? cells : [];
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
  const cells = findLines(getFile(cell), side, first, last);
  if (cells.length > 0) {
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
export function getOrCreateRegion(cell, side) {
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

/** @param {Record<string, string>} anchor the values of the form's hidden fields */
function createForm(anchor) {
  const template = requireType(findElement("#new-comment"), HTMLTemplateElement);
  const form = requireType(
    document.importNode(template.content, true).firstElementChild,
    HTMLFormElement,
  );
  for (const [name, value] of Object.entries(anchor)) {
    requireType(form.elements.namedItem(name), HTMLInputElement).value = value;
  }
  const { start_line: startLine, line } = anchor;
  const range = startLine === line ? `line ${line}` : `lines ${startLine} to ${line}`;
  findElement("[data-range]", form)?.append(line === "0" ? "the file" : range);
  return form;
}

/**
 * Returns the form for a comment on `cells`. A form with text never moves to other lines.
 * @param {HTMLElement} region
 * @param {"old" | "new"} side
 * @param {HTMLElement[]} cells the lines to comment on; none for the whole file
 */
function getOrCreateForm(region, side, cells) {
  const form = createForm({
    path: getFile(region).dataset.path ?? "",
    side,
    start_line: cells.at(0)?.dataset[side] ?? "0",
    line: cells.at(-1)?.dataset[side] ?? "0",
  });
  const suggestButton = requireType(findElement("[data-suggest]", form), HTMLElement);
  suggestButton.hidden = side === "old" || cells.length === 0;
  suggestButton.dataset.suggest = cells.map((cell) => cell.textContent).join("\n");
  return (
    [...document.forms].find((other) => getFormKey(other) === getFormKey(form)) ??
    region.appendChild(form)
  );
}

/** @param {Parameters<typeof getOrCreateForm>} target */
function openForm(...target) {
  for (const other of findElements(".new-comment")) {
    if (!other.querySelector("textarea")?.value) {
      other.remove();
    }
  }
  getOrCreateForm(...target)
    .querySelector("textarea")
    ?.focus();
}

/** Reopens each unsent comment below its lines, or above the diff if they are not displayed. */
function restoreForms() {
  const blankForm = createForm({});
  const selection = new FormData(blankForm);
  for (const { keyFields } of listUnsentForms(`${blankForm.getAttribute("action")}?`)) {
    const anchor = Object.fromEntries(keyFields);
    const side = anchor.side === "old" ? "old" : "new";
    const file = findElement(`.file[data-path="${CSS.escape(anchor.path)}"]`);
    const cells =
      file && anchor.from === selection.get("from") && anchor.to === selection.get("to")
        ? findLines(file, side, Number(anchor.start_line), Number(anchor.line))
        : [];
    const lastCell = cells.at(-1);
    if (lastCell) {
      getOrCreateForm(getOrCreateRegion(lastCell, side), side, cells);
    } else {
      const form = createForm(anchor);
      findElement("[data-range]", form)?.append(` (${anchor.path}, revision ${anchor.to})`);
      findElement("#unsent-comments")?.append(form);
    }
  }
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

if (findElement("#new-comment")) {
  restoreForms();
}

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
  discardUnsentText(form);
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
