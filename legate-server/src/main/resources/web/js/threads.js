// Keeps the threads of a review's diff current, and shows unsent text whose thread is gone.

import { getOrCreateRegion } from "./comments.js";
import {
  fetchFragment,
  findElement,
  findElements,
  observeElements,
  requireType,
  sendRequest,
} from "./dom.js";
import { patchPart } from "./patch.js";
import { getFormKey, listUnsentForms } from "./unsent.js";

/** @typedef {(url: string) => Promise<DocumentFragment>} FragmentLoader */

/**
 * Returns the collapsed rows that contain `line`.
 * @param {HTMLElement} file
 * @param {"old" | "new"} side
 * @param {number} line
 */
function findGap(file, side, line) {
  const parts = findElements(`:scope > .file-body > table > tbody`, file);
  const precedingIndex = parts.findLastIndex((part) =>
    findElements(`:scope > tr > .code[data-${side}]`, part).some(
      (cell) => Number(cell.dataset[side]) < line,
    ),
  );
  return parts.slice(precedingIndex + 1).find((part) => part.matches(".gap"));
}

/**
 * Adds the region `id` below its line, and displays that line if it is collapsed.
 * @param {HTMLElement} file
 * @param {string} id
 * @param {FragmentLoader} loadFragment
 */
async function addRegion(file, id, loadFragment) {
  const side = id.includes("-old-") ? "old" : "new";
  const line = Number(id.split("-").at(-1));
  const cell = findElement(`.code[data-${side}="${line}"]`, file);
  const gap = findGap(file, side, line);
  if (cell) {
    getOrCreateRegion(cell, side);
  } else if (gap) {
    const bounds = findElement("[data-expand]", gap)?.dataset.expand;
    gap.replaceWith(
      await loadFragment(`${file.dataset.source}&${bounds}&side=${side}&line=${line}`),
    );
  }
}

/**
 * @param {HTMLElement} file
 * @param {FragmentLoader} loadFragment
 */
async function refreshFile(file, loadFragment) {
  const fragment = await loadFragment(file.dataset.source ?? "");
  for (const { id } of findElements("[data-region]", fragment)) {
    if (!document.getElementById(id)) {
      await addRegion(file, id, loadFragment);
    }
  }
  const version = findElement(".file", fragment)?.dataset.threadsVersion;
  findElements("[data-region]", file).forEach((region) => patchPart(region, fragment));
  file.dataset.threadsVersion = version;
}

/**
 * Loads the threads of each displayed file again if they have changed.
 * @param {FragmentLoader} loadFragment
 * @param {AbortSignal} signal
 */
export async function refreshThreads(loadFragment, signal) {
  const url = findElement("[data-thread-versions-url]")?.dataset.threadVersionsUrl;
  if (!url) {
    return;
  }
  const versions = new Map(Object.entries(await (await sendRequest(url, { signal })).json()));
  for (const file of findElements(".file[data-commentable]")) {
    const version = versions.get(file.dataset.path ?? "") ?? "";
    const isLoaded = !findElement(".file-body[data-lazy]", file);
    requireType(findElement("[data-has-threads]", file), HTMLElement).hidden =
      version === "" || (isLoaded && !file.matches(".collapsed"));
    if (isLoaded && version !== file.dataset.threadsVersion) {
      await refreshFile(file, loadFragment);
    }
  }
}

/** Adds a form for each unsent reply or edit whose thread, comment or draft no longer exists. */
async function showOrphanedText() {
  const container = findElement("#orphaned-text");
  const reviewUrl = container?.dataset.reviewUrl;
  const isDisplayed = (/** @type {string} */ key) =>
    [...document.forms].some((form) => getFormKey(form) === key);
  const query = new URLSearchParams(
    (reviewUrl ? listUnsentForms(`${reviewUrl}/`) : [])
      .filter(({ key }) => !isDisplayed(key))
      .flatMap(({ action }) => action.match(/(?:threads|comments|drafts)\/\d+$/) ?? [])
      .map((target) => ["target", target]),
  );
  if (query.size > 0) {
    const fragment = await fetchFragment(`${reviewUrl}/orphaned-text?${query}`);
    container?.append(
      ...[...fragment.querySelectorAll("form")].filter((form) => !isDisplayed(getFormKey(form))),
    );
  }
}

// The text stays in the storage, so a failure only delays its display until the next page load.
const tryShowOrphanedText = () => showOrphanedText().catch(() => {});

observeElements("#orphaned-text", tryShowOrphanedText);
document.addEventListener("region-refreshed", tryShowOrphanedText);
