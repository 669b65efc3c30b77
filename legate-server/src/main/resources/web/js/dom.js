// DOM and HTTP helpers that the other modules share.

/**
 * Listens for `type` on all present and future elements that match `selector`.
 * @template {keyof DocumentEventMap} Type
 * @param {Type} type
 * @param {string} selector
 * @param {(element: HTMLElement, event: DocumentEventMap[Type]) => unknown} listener
 */
export function delegateEvent(type, selector, listener) {
  document.addEventListener(type, (event) => {
    const element = event.target instanceof Element ? event.target.closest(selector) : null;
    if (element instanceof HTMLElement) {
      listener(element, event);
    }
  });
}

/**
 * @param {string} selector
 * @param {ParentNode} root
 * @returns {HTMLElement[]}
 */
export function findElements(selector, root = document) {
  return [...root.querySelectorAll(selector)].filter((element) => element instanceof HTMLElement);
}

/**
 * @param {string} selector
 * @param {ParentNode} root
 * @returns {HTMLElement | null}
 */
export function findElement(selector, root = document) {
  return root.querySelector(selector);
}

/**
 * Returns `value`, which the templates guarantee to be an instance of `type`.
 * @template T
 * @param {unknown} value
 * @param {new () => T} type
 * @returns {T}
 */
export function requireType(value, type) {
  if (!(value instanceof type)) {
    throw new TypeError(`Expected ${type.name}, found ${value}`);
  }
  return value;
}

/**
 * Sends a request whose errors the server reports as plain text, and throws that text.
 * @param {string | URL} url
 * @param {RequestInit & {headers?: Record<string, string>}} options
 * @param {(response: Response) => void} [onFailure]
 */
export async function sendRequest(url, options = {}, onFailure) {
  const headers = {
    "X-Requested-With": "fetch",
    "X-CSRF-Token": document.body.dataset.csrfToken ?? "",
    ...options.headers,
  };
  const response = await fetch(url, { ...options, headers }).catch((cause) => {
    throw new Error("The server did not respond. Check your connection and try again.", { cause });
  });
  if (!response.ok) {
    onFailure?.(response);
    throw new Error(
      (await response.text()) || `The server responded with status ${response.status}.`,
      { cause: response.status },
    );
  }
  return response;
}

/**
 * Parses HTML from a source that escapes users' text: the server or the highlighter.
 * @param {string} html
 */
export function parseHtml(html) {
  const template = document.createElement("template");
  template.innerHTML = html;
  return template.content;
}

/** @param {Parameters<typeof sendRequest>} request */
export async function fetchFragment(...request) {
  return parseHtml(await (await sendRequest(...request)).text());
}

/**
 * Runs `action`, and shows its failure at the end of `container`.
 * @param {Element} container
 * @param {() => Promise<unknown>} action
 * @returns {Promise<boolean>} whether the action succeeded
 */
export async function reportFailure(container, action) {
  container.querySelector(":scope > [role=alert]")?.remove();
  try {
    await action();
    return true;
  } catch (error) {
    const notice = document.createElement("p");
    notice.className = "notice danger preformatted";
    notice.role = "alert";
    notice.textContent = error instanceof Error ? error.message : String(error);
    container.append(notice);
    return false;
  }
}

/**
 * Calls `listener` once for each present and future element that matches `selector`.
 * @param {string} selector
 * @param {(element: HTMLElement) => void} listener
 */
export function observeElements(selector, listener) {
  findElements(selector).forEach(listener);
  new MutationObserver((mutations) => {
    for (const node of mutations.flatMap((mutation) => [...mutation.addedNodes])) {
      if (node instanceof HTMLElement) {
        (node.matches(selector) ? [node] : findElements(selector, node)).forEach(listener);
      }
    }
  }).observe(document.body, { childList: true, subtree: true });
}

/**
 * Calls `listener` once for each element that matches `selector`, when it nears the viewport.
 * @param {string} selector
 * @param {(element: HTMLElement) => unknown} listener
 */
export function observeVisibility(selector, listener) {
  const observer = new IntersectionObserver(
    (entries) => {
      for (const entry of entries.filter((candidate) => candidate.isIntersecting)) {
        observer.unobserve(entry.target);
        listener(requireType(entry.target, HTMLElement));
      }
    },
    { rootMargin: "1200px 0px" },
  );
  observeElements(selector, (element) => observer.observe(element));
}
