// Keeps a page true while it stays open.

import { keepAsking } from "./api.js";
import { complaint, h, page } from "./dom.js";

/**
 * The page that `draw` makes, made again every few seconds. It must have no listeners, since they are not carried over.
 * @param {() => Promise<Element>} draw
 * @param {AbortSignal} signal
 */
export async function live(draw, signal) {
  const [shown, trouble] = [await draw(), h("div")];
  keepAsking(signal, async () => {
    try {
      update(shown, await draw());
      trouble.replaceChildren();
    } catch (error) {
      update(trouble, h("div", {}, complaint(`${/** @type {Error} */ (error).message} What follows is out of date.`)));
    }
  });
  return page(trouble, shown);
}

/**
 * Changes only what differs, so that the reader keeps the focus, any selected text and whatever they have unfolded.
 * @type {(old: ChildNode, fresh: ChildNode) => void}
 */
function update(old, fresh) {
  if (old instanceof HTMLDetailsElement && fresh instanceof HTMLDetailsElement) fresh.open = old.open;
  if (!old.cloneNode().isEqualNode(fresh.cloneNode())) return old.replaceWith(fresh);
  const [before, after] = [[...old.childNodes], [...fresh.childNodes]];
  for (const [at, child] of after.entries()) {
    if (at < before.length) update(before[at], child);
    else old.appendChild(child);
  }
  for (const child of before.slice(after.length)) child.remove();
}
