// Links to a range of a file's lines, such as #L3-L7. Shift-click extends the range.

import { delegateEvent, findElement, findElements } from "./dom.js";

/** Returns the line numbers in the URL: none, one, or the two ends of a range. */
function parseLineNumbers() {
  const [, first, last] = location.hash.match(/^#L(\d+)(?:-L?(\d+))?$/) ?? [];
  return [first, last].filter(Boolean).map(Number);
}

function markSelectedLines() {
  const numbers = parseLineNumbers();
  const [first, last] = [Math.min(...numbers), Math.max(...numbers)];
  for (const row of findElements(".source tr[id^=L]")) {
    const number = Number(row.id.slice(1));
    row.classList.toggle("linked", number >= first && number <= last);
  }
}

function showSelectedLines() {
  markSelectedLines();
  findElement("tr.linked")?.scrollIntoView({ block: "center" });
}

delegateEvent("click", ".source .number a[href^='#L']", (link, event) => {
  event.preventDefault();
  const anchor = event.shiftKey ? parseLineNumbers().slice(0, 1) : [];
  const numbers = [...new Set([...anchor, Number(link.textContent)])].sort((a, b) => a - b);
  history.replaceState(null, "", `#L${numbers.join("-L")}`);
  markSelectedLines();
});

delegateEvent("click", "a[data-keep-lines]", (link) => {
  if (link instanceof HTMLAnchorElement) {
    link.hash = location.hash;
  }
});

// The server never sees the fragment of the URL that it redirected to the sign-in page.
for (const element of location.hash ? findElements("[data-return-url]") : []) {
  if (element instanceof HTMLAnchorElement) {
    element.search += encodeURIComponent(location.hash);
  } else if (element instanceof HTMLInputElement) {
    element.value += location.hash;
  }
}

showSelectedLines();
addEventListener("hashchange", showSelectedLines);
