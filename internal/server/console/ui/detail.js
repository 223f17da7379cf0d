// One table's columns, newest versions, rejects and consumers. It is open while the page's address ends in #table=NAME.
import { ask, lines } from "./ask.js";
import { $, element, keyed, quiet, show } from "./dom.js";
import { ago, count, number } from "./format.js";

const shownVersions = 10, shownRejects = 10, askedGroups = 200, recordBytes = 300;
const patience = 30_000, mark = "#table=";

// Each part is asked for again once it has rested so long. Rejects may cost reads of the store, and lags take long to count.
const parts = [
  { id: "detail-columns", rest: 2000, load: columns },
  { id: "detail-versions", rest: 2000, load: versions },
  { id: "detail-rejects", rest: 5000, load: rejects },
  { id: "detail-consumers", rest: 10_000, load: consumers },
];
let opened; // { name, due }, where due has the time of each part's next request

export const addressOf = (name) => mark + name;

const pathOf = (t) => `v1/tables/${encodeURIComponent(t.name)}`;
const note = (text) => element("p", "quiet", text);
const line = (key, ...cells) => keyed(key, element("tr", "", ...cells.map((cell) => element("td", "", ...[cell].flat()))));
const grid = (headings, rows) => element("table", "",
  element("thead", "", element("tr", "", ...headings.map((h) => element("th", "", h)))), element("tbody", "", ...rows));

async function columns(t) {
  const d = await (await ask(pathOf(t), patience)).json();
  const notes = (c) => [d.key?.includes(c.name) && "key", c.name === d.newest_by && "newest by", c.required && "required",
    c.name === d.rescue && "rescue column", c.name === d.retention?.column && "retention"].filter(Boolean).join(", ");
  return [grid(["Name", "Type"], d.columns.map((c) => line(c.name, c.name, [typeof c.type === "string" ? c.type : JSON.stringify(c.type), quiet(notes(c))])))];
}

function change(v) {
  const rows = v.writes.reduce((sum, w) => sum + w.rows, 0), rejected = v.writes.reduce((sum, w) => sum + (w.rejected ?? 0), 0);
  return [v.writes.length && `${count(rows, "row")} in ${count(v.writes.length, "write")}`, rejected && count(rejected, "reject"),
    v.removed && `${count(v.removed, "row")} removed`, (v.column ?? v.was)?.name, v.by && `by ${v.by}`].filter(Boolean).join(", ");
}

async function versions(t, now) {
  const described = await ask(pathOf(t), patience), { version } = await described.json();
  const headers = { "Turntable-Generation": described.headers.get("Turntable-Generation") };
  const after = (v) => ask(`${pathOf(t)}/versions?after=${v}&limit=${shownVersions}`, patience, headers);
  // After 410, retention has left fewer than were asked for.
  const all = await lines(await after(Math.max(version - shownVersions, 0)).catch((error) => error.status === 410 ? after(0) : Promise.reject(error)));
  if (all.length === 0) return [note("None.")];
  return [grid(["Version", "When", "Kind", "Change"], all.reverse().map((v) => line(v.version, number(v.version), ago(v.time, now), v.kind.replaceAll("_", " "), change(v))))];
}

function recordText(base64) {
  const start = base64.slice(0, recordBytes / 3 * 4);
  return new TextDecoder().decode(Uint8Array.from(atob(start), (c) => c.charCodeAt(0))) + (start === base64 ? "" : "…");
}

async function rejects(t, now) {
  if (!t.rejects) return [note("None.")];
  const all = await lines(await ask(`${pathOf(t)}/rejects?limit=${shownRejects}`, patience));
  const rows = all.map((r, i) => line(`${r.version} ${i}`, number(r.version), ago(r.received_at, now), r.token, [r.error, element("code", "", recordText(r.record ?? ""))]));
  const more = t.rejects > all.length ? [note(`The oldest ${all.length} of ${number(t.rejects)}. turntable rejects ${t.name} shows all.`)] : [];
  return [grid(["Version", "When", "Token", "Reason, and the record"], rows), ...more];
}

async function consumers(t) {
  const { groups, next } = await (await ask(`v1/consumers?limit=${askedGroups}`, 2 * patience)).json();
  const rows = groups.flatMap((g) => [...Map.groupBy(g.positions.filter((p) => p.table === t.name), (p) => p.topic)].map(([topic, positions]) =>
    line(`${topic} ${g.name}`, g.name, topic, number(g.members.length), number(positions.reduce((sum, p) => sum + p.lag_rows, 0)))));
  return [rows.length ? grid(["Group", "Topic", "Members", "Records behind"], rows) : note("None."),
    ...(next ? [note(`Only the first ${groups.length} groups by name were looked at. turntable consumers shows all.`)] : [])];
}

// refresh puts an error in the place of a part's figures, since old ones would mislead.
async function refresh(part, t, now) {
  const mine = opened;
  if (performance.now() < mine.due.get(part)) return;
  mine.due.set(part, Infinity);
  const content = await part.load(t, now).catch((error) => [note(`This can't be read now: ${error.message}`)]);
  mine.due.set(part, performance.now() + part.rest);
  if (mine === opened) show($(part.id), ...content);
}

// closeDetail leaves the address alone, so the table opens again with the next status. It keeps no rejects, which may be due for erasure.
export function closeDetail() {
  opened = undefined;
  for (const part of parts) $(part.id).replaceChildren(note("…"));
  $("detail").close();
}

export function showDetail(status) {
  const t = status.tables.find((t) => addressOf(t.name) === location.hash);
  if (t?.name !== opened?.name) closeDetail();
  if (!t) return;
  opened ??= { name: t.name, due: new Map() };
  show($("detail-name"), t.name);
  show($("detail-summary"), `${count(t.rows, "row")} · ${count(t.rejects, "reject")} · ${number(t.rows_per_second)} rows/s`);
  if (!$("detail").open) $("detail").showModal();
  for (const part of parts) refresh(part, t, status.time);
}

function dismiss() {
  history.replaceState(null, "", location.pathname);
  closeDetail();
}

closeDetail();
$("detail-close").addEventListener("click", dismiss);
$("detail").addEventListener("cancel", dismiss);
