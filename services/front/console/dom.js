// The pieces that pages are made of. Text is only ever added as text: the log's names are anybody's.

/** An element. Attributes that begin with `on` are listeners. Children that are false or null are left out. */
export function h(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (isGiven(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.flat(Infinity).filter(isGiven));
  return element;
}

const isGiven = (value) => value !== false && value !== null && value !== undefined;

export const page = (...children) => h("div", { class: "page" }, children);

export const aside = (...words) => h("p", { class: "aside" }, words);

export const heading = (title, lead, action) =>
  h("div", { class: "heading" }, h("div", {}, h("h1", {}, title), h("p", { class: "lead" }, lead)), action);

export const card = (title, ...children) => h("section", { class: "card" }, h("h2", {}, title), children);

/** `tone` is good, waiting, bad or plain. */
export const badge = (tone, words) => h("span", { class: `badge ${tone}` }, words);

/** A figure with its name above it and a remark below. */
export const fact = (name, figure, remark) =>
  h("div", { class: "fact" }, h("dt", {}, name), h("dd", {}, h("strong", {}, figure), remark && h("span", {}, remark)));

export const facts = (...children) => h("dl", { class: "facts" }, children);

/** Says why there is nothing else to see. */
export const notice = (level, title, words, action) =>
  h("div", { class: "notice" }, h(level, {}, title), words && h("p", {}, message(words)), action);

/** Servers' messages put commands between backticks. */
export const message = (words) => words.split("`").map((part, at) => (at % 2 === 1 ? h("code", {}, part) : part));

export const complaint = (words) => h("p", { class: "complaint", role: "alert" }, message(words));

export const loading = () =>
  h("div", { class: "loading", role: "status" }, h("span", { class: "unseen" }, "Loading"), h("i"), h("i"), h("i"));

export const field = (label, control) => h("div", { class: "field" }, h("label", { for: control.id }, label), control);

/** `options` are pairs of a value and its words. */
export function select(id, options, chosen, choose) {
  const option = ([value, words]) => h("option", { value, selected: String(value) === String(chosen) }, words);
  return h("select", { id, onchange: (event) => choose(event.target.value) }, options.map(option));
}

/** A list that unfolds below a button, and folds again on Escape or a click elsewhere, until `signal` ends that. */
export function menu(words, items, signal) {
  const button = h("summary", { class: "button" }, words);
  const whole = h("details", { class: "menu" }, button, h("ul", {}, items));
  const onClick = ({ target }) => {
    whole.open &&= whole.contains(target);
  };
  const onKey = ({ key }) => {
    if (key !== "Escape" || !whole.open) return;
    whole.open = false;
    button.focus();
  };
  addEventListener("click", onClick, { signal });
  addEventListener("keydown", onKey, { signal });
  return whole;
}

/** On a narrow screen each row becomes a block, in which every cell names its column. */
export function table(columns, rows, lastRow) {
  const cell = (contents, at) =>
    at === 0 ? h("th", { scope: "row" }, contents) : h("td", { "data-column": columns[at] }, h("div", {}, contents));
  return h(
    "table",
    {},
    h(
      "thead",
      {},
      h(
        "tr",
        {},
        columns.map((name) => h("th", { scope: "col" }, name)),
      ),
    ),
    h(
      "tbody",
      {},
      rows.map((row) => h("tr", {}, row.map(cell))),
    ),
    lastRow && h("tfoot", {}, h("tr", {}, lastRow.map(cell))),
  );
}

/** Replaces what `parent` holds, and leaves the keyboard on the control that it was on. */
export function redraw(parent, ...children) {
  const [focused, fresh] = [parent.contains(document.activeElement) && document.activeElement, h("div", {}, children)];
  const twin = focused?.id && fresh.querySelector(`#${CSS.escape(focused.id)}`);
  // A list that left the page would forget the letters typed so far, and the next would choose another option.
  if (twin instanceof HTMLSelectElement && replaceAround(pathTo(focused, parent), pathTo(twin, fresh))) return;
  parent.replaceChildren(...fresh.childNodes);
  if (twin) twin.focus({ preventScroll: true });
}

const pathTo = (element, root) => (element === root ? [root] : [...pathTo(element.parentElement, root), element]);

/** Replaces all but the elements on the way to a list, if the fresh way leads to the same list. */
function replaceAround(old, fresh) {
  const [list, twin] = [old.at(-1), fresh.at(-1)];
  const values = ({ options }) => JSON.stringify([...options].map(({ value, text }) => [value, text]));
  const isAlike = (element, at) => at === 0 || element.cloneNode().isEqualNode(fresh[at].cloneNode());
  if (old.length !== fresh.length || !old.every(isAlike) || values(list) !== values(twin)) return false;
  if (list.value !== twin.value) list.value = twin.value;
  for (const [at, kept] of old.slice(1).entries()) {
    const siblings = [...fresh[at].childNodes];
    const place = siblings.indexOf(fresh[at + 1]);
    for (const child of [...old[at].childNodes]) if (child !== kept) child.remove();
    kept.before(...siblings.slice(0, place));
    kept.after(...siblings.slice(place + 1));
  }
  return true;
}
