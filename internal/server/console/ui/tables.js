// The list of tables, which the reader can sort and filter.
import { addressOf } from "./detail.js";
import { $, element, isInUse, keyed, quiet, show } from "./dom.js";
import { count, number, size } from "./format.js";

const shownWaiters = 3, shownDropped = 25;
const pointerHolds = 2000; // The lines keep their order for so long after the pointer has moved over them.

const bytes = (t) => t.merged && t.merged.bytes + (t.tail_bytes ?? 0);
const figure = (title, value, format = number) => ({
  title, value, cell: (t) => [value(t) == null || t.behind && !t.version ? "…" : format(value(t))],
});
const columns = [
  { title: "Table", isText: true, rises: true, value: (t) => t.name, cell: name },
  { title: "Turn held by", isText: true, rises: true, value: (t) => t.holder ?? "", cell: (t) => t.holder ? [t.holder, quiet(`ticket ${t.ticket}`)] : ["–"] },
  { title: "Waiting", isText: true, hint: "Nodes that have claimed the turn, and writes queued for the next swap", value: (t) => t.queued, cell: (t) => [waiting(t)] },
  figure("Rows/s", (t) => t.rows_per_second),
  figure("Versions/s", (t) => t.versions_per_second),
  figure("Version", (t) => t.version),
  figure("Rows", (t) => t.rows),
  figure("Rejects", (t) => t.rejects),
  { ...figure("Uncompacted", (t) => t.tail), hint: "Versions whose rows are still in packs, until the next checkpoint" },
  figure("Data files", (t) => t.merged?.files),
  { ...figure("Size", bytes, size), hint: "Of the data files, and of the rows that are still in packs" },
];

let status, sortBy = columns[3], rising = false, most = 25, heldUntil = 0;
// lately has each table's rate over about ten seconds. It breaks ties, so a table that is written now and then does not come and go.
let lately = new Map();

function waiting(t) {
  const nodes = t.waiting ?? [], parts = nodes.slice(0, shownWaiters);
  if (nodes.length > shownWaiters) parts.push(`${nodes.length - shownWaiters} more`);
  if (t.queued) parts.push(count(t.queued, "write"));
  return parts.join(", ");
}

function kept(seconds) {
  const [length, unit] = [[86400, "day"], [3600, "hour"], [60, "minute"]].find(([s]) => seconds % s === 0) ?? [1, "second"];
  return count(seconds / length, unit);
}

function name(t) {
  const notes = [t.keep_seconds && `keeps ${kept(t.keep_seconds)}`, t.expiry_held && "expiry waits for turntable retain", t.behind && "behind"];
  return [Object.assign(element("a", "", t.name), { href: addressOf(t.name) }), ...notes.filter(Boolean).map(quiet)];
}

const row = (t) => keyed(t.name, element("tr", "", ...columns.map((c) => element("td", c.isText ? "text" : "", ...c.cell(t)))));

function heading(c) {
  const th = element("th", c.isText ? "text" : "", element("button", "", c.title));
  if (c.hint) th.title = c.hint;
  if (c === sortBy) th.setAttribute("aria-sort", rising ? "ascending" : "descending");
  return th;
}

const byName = new Intl.Collator("en", { numeric: true }).compare;

function compare(a, b) {
  const x = sortBy.value(a) ?? -1, y = sortBy.value(b) ?? -1, order = typeof x === "string" ? byName(x, y) : x - y;
  return (rising ? order : -order) || lately.get(b.name) - lately.get(a.name) || b.rows - a.rows;
}

export const matchesFilter = (key) => (item) => item[key].includes($("filter").value.trim().toLowerCase());

// list draws the lines. Unless the reader has asked for others, it takes none away from under the pointer, the focus or the selection.
function list(asked) {
  const found = status.tables.filter(matchesFilter("name")).sort(compare), all = status.tables.length;
  const before = asked ? [] : [...$("tables").rows], inUse = before.filter(isInUse);
  const isHeld = performance.now() < heldUntil || $("tables").matches(":active") || inUse.length > 1;
  const places = new Map((isHeld ? before : inUse).map((r, i) => [r.dataset.key, i]));
  let shown = found.filter((t, i) => i < most || places.has(t.name));
  if (isHeld) {
    const place = (t) => places.get(t.name) ?? places.size;
    shown = shown.sort((a, b) => place(a) - place(b)).slice(0, Math.max(most, places.size));
  }
  show($("headings"), ...columns.map(heading));
  show($("tables"), ...shown.map(row));
  show($("table-count"), all === 0 ? "none to show" : shown.length === all ? number(all) : `${number(shown.length)} of ${number(all)}`);
  $("more").hidden = shown.length === found.length;
}

export function showTables(next) {
  status = next;
  lately = new Map(status.tables.map((t) => [t.name, 0.9 * (lately.get(t.name) ?? 0) + 0.1 * t.rows_per_second]));
  list(false);
  const dropped = status.dropped ?? [], more = dropped.length - shownDropped;
  $("dropped").hidden = dropped.length === 0;
  show($("dropped"), `Dropped, and not yet erased: ${dropped.slice(0, shownDropped).join(", ")}${more > 0 ? ` and ${more} more` : ""}.`);
}

$("headings").addEventListener("click", (event) => {
  const column = columns[event.target.closest("th")?.cellIndex];
  if (!column) return;
  [sortBy, rising] = [column, column === sortBy ? !rising : Boolean(column.rises)];
  list(true);
});
$("filter").addEventListener("input", () => status && list(true));
$("more").addEventListener("click", () => {
  most += 100;
  list(true);
});
$("tables").addEventListener("pointermove", () => { heldUntil = performance.now() + pointerHolds; });
$("tables").addEventListener("click", (event) => {
  const line = event.target.closest("tr");
  if (line && !event.target.closest("a") && getSelection().isCollapsed) location.hash = addressOf(line.dataset.key);
});
