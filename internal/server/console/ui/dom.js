// Makes elements, and brings the page up to date in place. An element that was replaced would lose the
// reader's selection and focus, and a click that had begun on it. Text only ever becomes text nodes.

export const $ = (id) => document.getElementById(id);

export function element(name, className, ...children) {
  const e = document.createElement(name);
  e.className = className;
  e.append(...children);
  return e;
}

export const quiet = (text) => element("span", "quiet", text);

// keyed says which thing an element shows, so that it stays that thing's when the order changes.
export function keyed(key, e) {
  e.dataset.key = key;
  return e;
}

const isSelected = (node) => !getSelection().isCollapsed && getSelection().containsNode(node, true);

// isInUse reports whether a node has the focus, or a part of the selection.
export const isInUse = (node) => node.contains(document.activeElement) || isSelected(node);

const kindOf = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

// show gives parent children like these, which are elements or strings. Selected text stays as it is until it is let go.
export function show(parent, ...children) {
  const old = Map.groupBy(parent.childNodes, kindOf);
  const nodes = children.map((child) => {
    const wanted = typeof child === "string" ? new Text(child) : child, kept = old.get(kindOf(wanted))?.shift();
    if (kept) update(kept, wanted);
    return kept ?? wanted;
  });
  for (const node of [...old.values()].flat()) node.remove();
  // To move a node is to take it out, so the others move around one that is in use.
  let next = null;
  for (const node of nodes.toReversed()) {
    const stays = node.parentNode === parent && (node.nextSibling === next || isInUse(node) && precedes(node, next));
    if (!stays) parent.insertBefore(node, next);
    next = node;
  }
}

const precedes = (node, other) => !other || node.compareDocumentPosition(other) & Node.DOCUMENT_POSITION_FOLLOWING;

function update(node, wanted) {
  if (node instanceof Text) {
    if (node.data !== wanted.data && !isSelected(node)) node.data = wanted.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...wanted.getAttributeNames()])) {
    const value = wanted.getAttribute(name);
    if (value === null) node.removeAttribute(name);
    else if (value !== node.getAttribute(name)) node.setAttribute(name, value);
  }
  show(node, ...wanted.childNodes);
}
