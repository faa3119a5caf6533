// A string child becomes a text node, so names and error messages are never parsed as markup.
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) => populateElement(document.createElement(tag), attributes, children);

export const createSVGElement = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// entries holds [className, label] pairs.
export const createLegend = (entries) =>
  createElement("div", { class: "legend" }, ...entries.map(([className, label]) => createElement("span", { class: className }, label)));
