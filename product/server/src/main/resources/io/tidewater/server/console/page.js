// What every part of the console shares: asking the node, making elements, and writing quantities.

/** Fetches JSON from the node. A refusal throws an Error with the node's sentence and code. */
export async function get(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { code: body.code });
  return body;
}

/** Strings among the children become text nodes, so nothing that users named is ever parsed as markup. */
export function element(tag, attributes, ...children) {
  const drawn = ["svg", "line", "path", "text"].includes(tag);
  const made = drawn ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children.flat());
  return made;
}

export function grid(headings, rows) {
  const row = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, row("th", headings), rows.map((cells) => row("td", cells)));
}

export const byId = (id) => document.getElementById(id);
export const note = (text) => element("p", { class: "note" }, text);
export const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
export const count = (amount) => compact.format(amount);

function scaled(amount, units) {
  const [size, name] = units.findLast(([size]) => amount >= size) ?? units[0];
  return `${Number((amount / size).toPrecision(3))} ${name}`;
}

export const bytes = (amount) => scaled(amount, [[1, "B"], [1e3, "kB"], [1e6, "MB"], [1e9, "GB"], [1e12, "TB"]]);
export const duration = (millis) => scaled(millis, [[1, "ms"], [1e3, "s"], [6e4, "min"], [36e5, "h"], [864e5, "d"]]);
