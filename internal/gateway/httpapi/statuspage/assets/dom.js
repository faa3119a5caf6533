// A string child becomes a text node, so names and error messages are never parsed as markup.
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

export const getElement = (id) => document.getElementById(id);

export const createElement = (tag, attributes, ...children) => populateElement(document.createElement(tag), attributes, children);

export const createSVGElement = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createText = (className, ...children) => createElement("span", { class: className }, ...children);

export const createParagraph = (...children) => createElement("p", {}, ...children);

export const createBadge = (severity, label) => createText(`badge ${severity}`, label);

// entries holds [className, label] pairs.
export const createLegend = (entries) => createElement("div", { class: "legend" }, entries.map((entry) => createText(...entry)));

// rows holds {key, className, cells}. A narrow screen shows each row as a card, with data-label in place of the column headings.
export const createTable = (headings, rows) =>
  createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, headings.map((heading) => createElement("th", {}, heading)))),
    createElement("tbody", {}, rows.map(({ key = "", className = "", cells }) =>
      createElement("tr", { "data-key": key, class: className }, cells.map((cell, index) => createElement("td", { "data-label": headings[index] }, cell))))));

// Moves the child of parent that has the data-key of expected to index, so that a focused link stays with its row.
function moveKeyedChild(parent, index, expected) {
  const key = expected.dataset?.key;
  const existing = key && [...parent.childNodes].slice(index + 1).find((child) => child.dataset?.key === key);
  if (!existing) return;
  const focused = document.activeElement;
  parent.childNodes[index].before(existing);
  focused.focus({ preventScroll: true });
}

function updateNode(existing, expected) {
  if (existing.nodeName !== expected.nodeName) {
    existing.replaceWith(expected);
  } else if (existing.nodeType === Node.TEXT_NODE) {
    if (existing.data !== expected.data) existing.data = expected.data;
  } else if (!existing.isEqualNode(expected)) {
    for (const name of existing.getAttributeNames()) if (!expected.hasAttribute(name)) existing.removeAttribute(name);
    for (const { name, value } of expected.attributes) existing.setAttribute(name, value);
    updateChildren(existing, ...expected.childNodes);
  }
}

// Has the result of replaceChildren, but keeps existing nodes, and with them the focus, the text selection and an open menu.
export function updateChildren(parent, ...children) {
  const nodes = children.flat().map((child) => (child instanceof Node ? child : new Text(child)));
  nodes.forEach((node, index) => {
    moveKeyedChild(parent, index, node);
    if (parent.childNodes[index]) updateNode(parent.childNodes[index], node);
    else parent.append(node);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}
