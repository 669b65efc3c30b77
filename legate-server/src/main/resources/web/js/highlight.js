// Colors code as it nears the viewport. Parsing runs in a worker, so a slow grammar blocks nothing.

import { findElements, observeVisibility, parseHtml } from "./dom.js";

const MAX_CHARACTER_COUNT = 500_000;

/** @typedef {{text: string, className: string}} Token */

/** @type {Worker | undefined} */
let worker;

/**
 * Returns highlighted HTML, or null if `language` is unknown.
 * @param {string} text
 * @param {string} language a language name, a file extension, or a file name that has none
 * @returns {Promise<string | null>}
 */
function highlightText(text, language) {
  if (!text || text.length > MAX_CHARACTER_COUNT) {
    return Promise.resolve(null);
  }
  worker ??= new Worker(new URL("highlight-worker.js", import.meta.url));
  const channel = new MessageChannel();
  worker.postMessage({ text, language }, [channel.port2]);
  return new Promise((resolve) => {
    channel.port1.onmessage = (event) => {
      channel.port1.close();
      resolve(event.data);
    };
  });
}

/**
 * Flattens highlighted HTML, whose elements may span lines, into the tokens of each line.
 * @param {string} html
 */
function splitTokens(html) {
  /** @type {Token[][]} */
  const lines = [[]];
  const walker = document.createTreeWalker(parseHtml(html), NodeFilter.SHOW_TEXT);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    const className = node.parentElement?.className ?? "";
    for (const [index, text] of (node.textContent ?? "").split("\n").entries()) {
      if (index > 0) {
        lines.push([]);
      }
      lines[lines.length - 1].push({ text, className });
    }
  }
  return lines;
}

/**
 * Colors each text node of `cell` in place, which keeps the marks around changed words.
 * @param {HTMLElement} cell
 * @param {Token[]} tokens
 */
function applyTokens(cell, tokens) {
  let index = 0;
  let offset = 0;
  for (const node of [...cell.childNodes].map((child) => child.firstChild ?? child)) {
    const spans = document.createDocumentFragment();
    let remainingText = node.textContent ?? "";
    while (remainingText && index < tokens.length) {
      const { text, className } = tokens[index];
      const textContent = remainingText.slice(0, text.length - offset);
      spans.append(
        className
          ? Object.assign(document.createElement("span"), { className, textContent })
          : textContent,
      );
      remainingText = remainingText.slice(textContent.length);
      offset += textContent.length;
      if (offset === text.length) {
        index++;
        offset = 0;
      }
    }
    node.replaceWith(spans, remainingText);
  }
}

/** @param {HTMLElement} block a hunk or a whole file */
async function highlightLines(block) {
  const path = block.closest("[data-path]")?.getAttribute("data-path") ?? "";
  const language = path.split(/[/.]/).at(-1) ?? "";
  // Each side is parsed by itself, since interleaved old and new lines are not valid source.
  for (const side of ["new", "old"]) {
    const cells = findElements(`.code[data-${side}]`, block);
    const html = await highlightText(cells.map((cell) => cell.textContent).join("\n"), language);
    for (const [index, tokens] of (html ? splitTokens(html) : []).entries()) {
      if (side === "new" || !cells[index].dataset.new) {
        applyTokens(cells[index], tokens);
      }
    }
  }
}

observeVisibility("[data-highlight]", highlightLines);

observeVisibility(".markdown code[class^=language-]", async (code) => {
  const html = await highlightText(code.textContent, code.className.replace("language-", ""));
  if (html) {
    code.replaceChildren(parseHtml(html));
  }
});
