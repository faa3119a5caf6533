// The selection {collection, shard, key} is stored only in the URL's fragment, so it survives a reload and can be shared.

import { createElement } from "./dom.js";

export function getSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    collection: parameters.get("collection") || undefined,
    shard: /^\d{1,9}$/.test(parameters.get("shard")) ? Number(parameters.get("shard")) : undefined,
    key: parameters.get("key") || undefined,
  };
}

// Returns the fragment of the current selection with changes applied.
export const buildFragment = (changes) =>
  `#${new URLSearchParams(Object.entries({ ...getSelection(), ...changes }).filter(([, value]) => value !== undefined))}`;

export const createSelectionLink = (label, collection, shard) => createElement("a", { href: buildFragment({ collection, shard }) }, label);
