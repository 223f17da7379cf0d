// Asks /v1/status once a second and shows it. Text from the cluster only ever becomes text nodes.
import { longestSpan, plot } from "./plot.js";

const shownTables = 25, shownDepartures = 5, shownWaiters = 3, shownRefusals = 10, shownGroups = 25, shownTopics = 3;
const groupsRest = 10_000; // Their lags take far longer to count than a status does.

const $ = (id) => document.getElementById(id);
let status; // the latest
let points = [], marks = [];
let groupsDue = 0;

function element(name, className, ...children) {
  const e = document.createElement(name);
  e.className = className;
  e.append(...children);
  return e;
}

const quiet = (text) => element("span", "quiet", text);

function link(member) {
  const a = element("a", "", member.name);
  if (/^https?:/.test(member.url)) a.href = member.url;
  return a;
}

const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });
const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
const duration = (ms) => ms === undefined ? "–" : ms < 1000 ? `${number(ms)} ms` : `${number(ms / 1000)} s`;
const sum = (items, key) => items.reduce((total, item) => total + item[key], 0);

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(bytes || 1) / 10));
  return `${number(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// remember adds a status to the plots, with a mark for each change of members since the last.
function remember(next) {
  if (next.time === status?.time) return;
  const time = performance.now();
  if (next.load) points.push({ time, writes: next.load.writes_per_second, p50: next.load.p50_ms, p99: next.load.p99_ms });
  if (status) {
    for (const d of next.departures.filter((d) => d.view > status.view)) {
      marks.push({ time, text: `${d.name} ${d.evicted ? "evicted" : "left"}`, tone: d.evicted ? "bad" : "plain" });
    }
    for (const m of next.members.filter((m) => !status.members.some((old) => old.incarnation === m.incarnation))) {
      marks.push({ time, text: `${m.name} joined`, tone: "good" });
    }
  }
  status = next;
}

function showPlots() {
  const now = performance.now(), recent = (p) => now - p.time <= longestSpan;
  points = points.filter(recent);
  marks = marks.filter(recent);
  plot($("writes-plot"), { points, marks, now, keys: ["writes"], format: number });
  plot($("wait-plot"), { points, marks, now, keys: ["p99", "p50"], format: duration });
}

function showFigures() {
  const { load, tables } = status;
  $("writes").textContent = load ? number(load.writes_per_second) : "–";
  $("rows").textContent = load ? number(sum(tables, "rows_per_second")) : "–";
  $("versions").textContent = load ? number(sum(tables, "versions_per_second")) : "–";
  $("p99").textContent = duration(load?.p99_ms);
  $("p50").textContent = duration(load?.p50_ms);
}

function memberTile(m) {
  const work = [m.load && `${number(m.load.writes_per_second)} writes/s`, count(m.turns, "turn")].filter(Boolean).join(" · ");
  const [tone, text] = !m.answered ? ["bad", "not answering"] : m.problem ? ["warn", m.problem] : ["good", work];
  const incarnation = quiet(`#${m.incarnation}`);
  incarnation.title = "Its incarnation, which is new each time that it joins";
  return element("li", tone, link(m), incarnation, element("div", "quiet", [m.zone, text].filter(Boolean).join(" · ")));
}

const missingTile = (name) => element("li", "bad missing", element("b", "", name), element("div", "quiet", "evicted, and not back"));

function departure(d) {
  return element("li", "",
    element("span", `pill ${d.evicted ? "bad" : "plain"}`, d.evicted ? "evicted" : "left"),
    element("b", "", d.name), quiet(` #${d.incarnation} `),
    d.evicted ? `because ${d.reason} ` : "after finishing its writes ",
    quiet(d.evicted ? `· by ${d.by}, in view ${d.view}` : `· in view ${d.view}`));
}

function showHealth(tone, text) {
  Object.assign($("health"), { className: `pill ${tone}`, textContent: text, hidden: false });
}

function showMembers() {
  const members = status.members.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const ready = members.filter((m) => m.answered && !m.problem).length;
  const missing = status.missing ?? [], expected = members.length + missing.length;
  const tone = 2 * ready <= expected ? "bad" : ready < expected ? "warn" : "good";
  showHealth(tone, `${ready} of ${count(expected, "member")} taking writes`);
  $("view").textContent = `view ${status.view}`;
  $("members").replaceChildren(...members.map(memberTile), ...missing.map(missingTile));
  $("departures").replaceChildren(...status.departures.slice(0, shownDepartures).map(departure));
}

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

function tableRow(t) {
  const figures = [t.rows_per_second, t.versions_per_second, t.version, t.rows, t.tail].map((n) => t.behind && !t.version ? "…" : number(n));
  figures.push(...(t.merged ? [number(t.merged.files), size(t.merged.bytes + (t.tail_bytes ?? 0))] : ["…", "…"]));
  return element("tr", "",
    element("td", "text", t.name, ...(t.keep_seconds ? [quiet(`keeps ${kept(t.keep_seconds)}`)] : []),
      ...(t.expiry_held ? [quiet("expiry waits for turntable retain")] : []), ...(t.behind ? [quiet("behind")] : [])),
    element("td", "text", ...(t.holder ? [t.holder, quiet(`ticket ${t.ticket}`)] : ["–"])),
    element("td", "text", waiting(t)),
    ...figures.map((f) => element("td", "", f)));
}

const matchesFilter = (key) => (item) => item[key].includes($("filter").value.trim().toLowerCase());

function showTables() {
  // By rows rather than by their rate, so that the lines stay still enough to read.
  const found = status.tables.filter(matchesFilter("name")).sort((a, b) => b.rows - a.rows);
  const shown = found.slice(0, shownTables), all = status.tables.length;
  $("table-count").textContent = all === 0 ? "none to show" : shown.length === all ? number(all)
    : `${shown.length} of ${number(all)}, largest first`;
  const dropped = status.dropped ?? [], more = dropped.length - shownTables;
  $("dropped").hidden = dropped.length === 0;
  $("dropped").textContent = `Dropped, and not yet erased: ${dropped.slice(0, shownTables).join(", ")}${more > 0 ? ` and ${more} more` : ""}.`;
  $("tables").replaceChildren(...shown.map(tableRow));
}

function refusalRow(r) {
  const named = (name, none) => name === "*" ? quiet("various") : name || quiet(none);
  const seconds = Math.max(0, Math.round((Date.parse(status.time) - Date.parse(r.last)) / 1000));
  const examples = [r.error !== r.reason && r.error, r.record].filter(Boolean);
  return element("tr", "",
    element("td", "", named(r.table, "none")),
    element("td", "", named(r.token, "not valid")),
    element("td", "", element("span", `pill ${r.diverted ? "warn" : "bad"}`, r.diverted ? `${count(r.count, "row")} diverted` : `${count(r.count, "write")} refused`)),
    element("td", "", seconds < 120 ? `${seconds} s ago` : `${Math.round(seconds / 60)} min ago`),
    element("td", "", r.reason, ...examples.map((text) => element("code", "", text))));
}

function showRefusals() {
  const all = status?.refusals ?? [], shown = all.filter(matchesFilter("table")).slice(0, shownRefusals);
  $("refused").hidden = all.length === 0;
  $("refusal-count").textContent = shown.length === all.length ? "lately" : `${shown.length} of ${number(all.length)}, most frequent first`;
  $("refusals").replaceChildren(...shown.map(refusalRow));
}

function groupRow(g) {
  const topics = [...new Set(g.positions.map((p) => p.topic))], more = topics.length - shownTopics;
  return element("tr", "",
    element("td", "text", g.name),
    element("td", "text", topics.slice(0, shownTopics).join(", ") + (more > 0 ? ` and ${more} more` : "")),
    element("td", "", number(g.members.length)), element("td", "", number(g.lag_rows)));
}

function showGroups({ groups = [], next } = {}) {
  $("consuming").hidden = groups.length === 0;
  $("group-count").textContent = next ? `the first ${groups.length} by name` : number(groups.length);
  $("groups").replaceChildren(...groups.map(groupRow));
}

// refreshGroups shows none if the node can't tell, since an old lag would mislead.
async function refreshGroups(token) {
  if (performance.now() < groupsDue) return;
  groupsDue = Infinity;
  const page = await fetch(`v1/consumers?limit=${shownGroups}`, { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(60_000) })
    .then((answer) => answer.ok ? answer.json() : undefined).catch(() => undefined);
  groupsDue = performance.now() + groupsRest;
  if (token === sessionStorage.getItem("token")) showGroups(page);
}

function showProblem(...parts) {
  $("problem").replaceChildren(...parts);
  $("problem").hidden = parts.length === 0;
}

function showSignedIn(signedIn) {
  $("sign-in").hidden = signedIn;
  $("sign-out").hidden = !signedIn;
  document.querySelector("main").hidden = !signedIn;
}

function signOut(...why) {
  sessionStorage.removeItem("token");
  [status, points, marks] = [undefined, [], []];
  showRefusals();
  showGroups();
  $("health").hidden = true;
  $("source").textContent = "";
  showSignedIn(false);
  showProblem(...why);
}

async function refresh() {
  const token = sessionStorage.getItem("token");
  if (!token) return;
  let next;
  try {
    const answer = await fetch("v1/status", { headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(4000) });
    if (answer.status === 401) return signOut("That token is wrong, or has been revoked.");
    if (answer.status === 403) return signOut("That token may not read every table.");
    if (answer.ok) next = await answer.json();
  } catch {
    // Shown below, like an error status.
  }
  if (token !== sessionStorage.getItem("token")) return;
  showSignedIn(true);
  document.querySelector("main").classList.toggle("stale", !next);
  if (next) {
    remember(next);
    $("source").textContent = `as seen by ${status.node}`;
    showProblem(...status.problems.map((p) => element("div", "", `${status.node}: ${p}`)));
    showFigures();
    showMembers();
    showTables();
    refreshGroups(token);
  } else {
    if (status) status.refusals = []; // Their examples are clients' data, which may be due for erasure.
    const others = status?.members.filter((m) => m.name !== status.node).slice(0, 8).map(link) ?? [];
    showHealth("bad", "no answer");
    showProblem(`${status?.node ?? "This node"} is not answering.`, others.length ? " Every node serves this page:" : "", ...others);
  }
  showRefusals();
  showPlots();
}

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", $("token").value.trim());
  $("token").value = "";
  refresh();
});
$("sign-out").addEventListener("click", () => signOut());
$("filter").addEventListener("input", () => {
  if (status) showTables();
  showRefusals();
});

if (!sessionStorage.getItem("token")) signOut();
for (;;) {
  await Promise.all([refresh(), new Promise((resolve) => setTimeout(resolve, 1000))]);
}
