// Builds DOM nodes. A string always becomes a text node, never markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createBadge = (text, tone = "") => createElement("span", `badge ${tone}`, text);
export const createNote = (text) => createElement("p", "secondary", text);

export function createBar(fraction, tone = "") {
  const fill = createElement("div", "");
  fill.style.width = `${(100 * Math.min(1, fraction || 0)).toFixed(1)}%`;
  return createElement("div", `bar ${tone}`, fill);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "",
    createElement("thead", "", createRow("th", headings)),
    createElement("tbody", "", ...rows.map((cells) => createRow("td", cells))));
}

// Leaves equal content in the document, so that a text selection and the focus survive a refresh.
export function setContent(id, ...children) {
  const target = document.getElementById(id);
  const replacement = target.cloneNode();
  replacement.append(...children);
  if (!target.isEqualNode(replacement)) target.replaceChildren(...replacement.childNodes);
}
