// Updates a part of the page in place from newer HTML, without disturbing a form that is in use.

import { findElements } from "./dom.js";
import { hasUnsentText } from "./unsent.js";

/** Scripts add these elements, so the server's HTML never has them. */
const SCRIPTED_SELECTOR = ".new-comment, [role=alert]";
const HIGHLIGHTED_SELECTOR = "[data-highlight], code[class^=language-]";
const REMOVAL_NOTICE = "This was deleted or moved while you were typing. Your text is kept.";

/** @param {HTMLFormElement} form */
function isInUse(form) {
  return (
    Boolean(form.ariaBusy) ||
    hasUnsentText(form) ||
    form.querySelector("textarea:focus, input:focus, select:focus") !== null
  );
}

/**
 * Nodes with equal keys are matched in their order.
 * @param {Node} node
 */
function getKey(node) {
  return node instanceof Element
    ? node.id || [node.tagName, node.classList[0], node.getAttribute("action")].join(" ")
    : node.nodeName;
}

/**
 * Returns whether the user, not the server, decides the attribute `name`.
 * @param {Element} current
 * @param {Element} next
 * @param {string} name
 */
function isUserState(current, next, name) {
  if (name === "open") {
    // A thread follows its resolution, unless that would hide a form in use.
    return (
      current.getAttribute("data-open") === next.getAttribute("data-open") ||
      [...current.querySelectorAll("form")].some(isInUse)
    );
  }
  return (
    name === "tabindex" ||
    (name === "hidden" && current.hasAttribute("data-edit-part")) ||
    (name === "title" &&
      current.getAttribute("datetime") === next.getAttribute("datetime") &&
      current.tagName === "TIME")
  );
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchAttributes(current, next) {
  if (current.classList.contains("cursor")) {
    next.classList.add("cursor");
  }
  const names = new Set([...current.getAttributeNames(), ...next.getAttributeNames()]);
  for (const name of [...names].filter((candidate) => !isUserState(current, next, candidate))) {
    const value = next.getAttribute(name);
    if (value === null) {
      current.removeAttribute(name);
    } else if (value !== current.getAttribute(name)) {
      current.setAttribute(name, value);
    }
  }
}

/**
 * Returns the node that is to represent `next` on the page.
 * @param {ChildNode} current
 * @param {ChildNode} next
 */
function patchNode(current, next) {
  if (current.isEqualNode(next) || (current instanceof HTMLFormElement && isInUse(current))) {
    return current;
  }
  if (!(current instanceof Element && next instanceof Element)) {
    return next;
  }
  if (current.matches(HIGHLIGHTED_SELECTOR)) {
    return current.textContent === next.textContent ? current : next;
  }
  patchAttributes(current, next);
  patchChildren(current, next);
  if (current instanceof HTMLFormElement) {
    // A field that was edited and changed back no longer follows its default value.
    current.reset();
  }
  return current;
}

/**
 * Returns whether `node`, which the newer HTML lacks, must stay on the page.
 * @param {ChildNode} node
 */
function retainNode(node) {
  if (!(node instanceof HTMLElement)) {
    return false;
  }
  if (node.matches(SCRIPTED_SELECTOR)) {
    return true;
  }
  const forms = [node, ...findElements("form", node)]
    .filter((element) => element instanceof HTMLFormElement)
    .filter(hasUnsentText);
  for (const form of forms.filter((candidate) => !candidate.querySelector("[role=alert]"))) {
    const notice = { className: "notice warning", role: "alert", textContent: REMOVAL_NOTICE };
    form.append(Object.assign(document.createElement("p"), notice));
  }
  return forms.length > 0;
}

/**
 * Makes the children of `current` equal to those of `next`, from which it takes the new nodes.
 * @param {Element} current
 * @param {Element} next
 */
function patchChildren(current, next) {
  const candidates = Map.groupBy(current.childNodes, getKey);
  const nodes = new Set(
    [...next.childNodes].map((child) => {
      const match = candidates.get(getKey(child))?.shift();
      return match ? patchNode(match, child) : child;
    }),
  );
  [...current.childNodes]
    .filter((child) => !nodes.has(child) && !retainNode(child))
    .forEach((child) => child.remove());
  let position = current.firstChild;
  for (const node of nodes) {
    while (position && !nodes.has(position)) {
      position = position.nextSibling;
    }
    // Moving a node would take the focus from it.
    if (
      node === position ||
      (node.parentNode === current && node.contains(document.activeElement))
    ) {
      position = node.nextSibling;
    } else {
      current.insertBefore(node, position);
    }
  }
}

/**
 * Updates `part` from the element with the same ID in `fragment`, or empties it if there is none.
 * @param {Element} part
 * @param {DocumentFragment} fragment
 */
export function patchPart(part, fragment) {
  const next =
    fragment.getElementById(part.id) ??
    Object.assign(document.createElement("div"), { className: part.className });
  part.className = next.className;
  patchChildren(part, next);
}
