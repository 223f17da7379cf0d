// Asks /v1/status once a second and shows it. Text from the cluster only ever becomes text nodes.
import { ask, currentToken } from "./ask.js";
import { closeDetail, showDetail } from "./detail.js";
import { $, element, keyed, quiet, show } from "./dom.js";
import { ago, count, duration, number } from "./format.js";
import { longestSpan, plot } from "./plot.js";
import { matchesFilter, showTables } from "./tables.js";

const shownDepartures = 5, shownRefusals = 10, shownGroups = 25, shownTopics = 3;
const groupsRest = 10_000; // Their lags take far longer to count than a status does.

let status; // the latest
let points = [], marks = [];
let groupsDue = 0;

function link(member) {
  const a = element("a", "", member.name);
  if (/^https?:/.test(member.url)) a.href = member.url;
  return a;
}

const sum = (items, key) => items.reduce((total, item) => total + item[key], 0);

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
  show($("writes"), load ? number(load.writes_per_second) : "–");
  show($("rows"), load ? number(sum(tables, "rows_per_second")) : "–");
  show($("versions"), load ? number(sum(tables, "versions_per_second")) : "–");
  show($("p99"), duration(load?.p99_ms));
  show($("p50"), duration(load?.p50_ms));
}

const stageNames = {
  queue: "in the queue", pack: "for a pack", put: "in the store's PUT", relay: "on the way", earlier_convoys: "for earlier writes",
  lookups: "to rule out repeats", next_swap: "for the next swap", own_swap: "in the catalog", stamp: "for a stamp",
};

// showStages names them in a second without writes too, so that the page does not jump.
function showStages() {
  const stages = status.load?.stages ?? Object.keys(stageNames).map((name) => ({ name }));
  const bar = (ms) => Object.assign(element("meter", ""), { max: sum(stages, "mean_ms") || 1, value: ms ?? 0 });
  show($("stages"), ...stages.map((s) => Object.assign(
    element("li", "", element("b", "", duration(s.mean_ms)), bar(s.mean_ms), quiet(stageNames[s.name] ?? s.name)), { title: s.name })));
}

function memberTile(m) {
  const work = [m.load && `${number(m.load.writes_per_second)} writes/s`, count(m.turns, "turn")].filter(Boolean).join(" · ");
  const [tone, text] = !m.answered ? ["bad", "not answering"] : m.problem ? ["warn", m.problem] : ["good", work];
  const incarnation = quiet(`#${m.incarnation}`);
  incarnation.title = "Its incarnation, which is new each time that it joins";
  return keyed(m.name, element("li", tone, link(m), incarnation, element("div", "quiet", [m.zone, text].filter(Boolean).join(" · "))));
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
  show(Object.assign($("health"), { className: `pill ${tone}`, hidden: false }), text);
}

function showMembers() {
  const members = status.members.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const ready = members.filter((m) => m.answered && !m.problem).length;
  const missing = status.missing ?? [], expected = members.length + missing.length;
  const tone = 2 * ready <= expected ? "bad" : ready < expected ? "warn" : "good";
  showHealth(tone, `${ready} of ${count(expected, "member")} taking writes`);
  show($("view"), `view ${status.view}`);
  show($("members"), ...members.map(memberTile), ...missing.map(missingTile));
  show($("departures"), ...status.departures.slice(0, shownDepartures).map(departure));
}

function refusalRow(r) {
  const named = (name, none) => name === "*" ? quiet("various") : name || quiet(none);
  const examples = [r.error !== r.reason && r.error, r.record].filter(Boolean);
  return keyed(JSON.stringify([r.table, r.token, r.reason, r.diverted]), element("tr", "",
    element("td", "", named(r.table, "none")),
    element("td", "", named(r.token, "not valid")),
    element("td", "", element("span", `pill ${r.diverted ? "warn" : "bad"}`, r.diverted ? `${count(r.count, "row")} diverted` : `${count(r.count, "write")} refused`)),
    element("td", "", ago(r.last, status.time)),
    element("td", "", r.reason, ...examples.map((text) => element("code", "", text)))));
}

function showRefusals() {
  const all = status?.refusals ?? [], shown = all.filter(matchesFilter("table")).slice(0, shownRefusals);
  $("refused").hidden = all.length === 0;
  show($("refusal-count"), shown.length === all.length ? "lately" : `${shown.length} of ${number(all.length)}, busiest first`);
  show($("refusals"), ...shown.map(refusalRow));
}

function groupRow(g) {
  const topics = [...new Set(g.positions.map((p) => p.topic))], more = topics.length - shownTopics;
  return keyed(g.name, element("tr", "",
    element("td", "text", g.name),
    element("td", "text", topics.slice(0, shownTopics).join(", ") + (more > 0 ? ` and ${more} more` : "")),
    element("td", "", number(g.members.length)), element("td", "", number(g.lag_rows))));
}

function showGroups({ groups = [], next } = {}) {
  $("consuming").hidden = groups.length === 0;
  show($("group-count"), next ? `the first ${groups.length} by name` : number(groups.length));
  show($("groups"), ...groups.map(groupRow));
}

// refreshGroups shows none if the node can't tell, since an old lag would mislead.
async function refreshGroups(token) {
  if (performance.now() < groupsDue) return;
  groupsDue = Infinity;
  const page = await ask(`v1/consumers?limit=${shownGroups}`, 60_000).then((answer) => answer.json()).catch(() => undefined);
  groupsDue = performance.now() + groupsRest;
  if (token === currentToken()) showGroups(page);
}

function showProblem(...parts) {
  show($("problem"), ...parts);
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
  closeDetail();
  groupsDue = 0;
  $("health").hidden = true;
  show($("source"), "");
  showSignedIn(false);
  showProblem(...why);
}

async function refresh() {
  const token = currentToken();
  if (!token) return;
  let failure;
  const next = await ask("v1/status", 6000).then((answer) => answer.json()).catch((error) => { failure = error; });
  if (token !== currentToken()) return;
  if (failure?.status === 401) return signOut("That token is wrong, or has been revoked.");
  if (failure?.status === 403) return signOut("That token may not read every table.");
  showSignedIn(true);
  document.querySelector("main").classList.toggle("stale", !next);
  if (next) {
    remember(next);
    show($("source"), `as seen by ${status.node}`);
    showProblem(...status.problems.map((p) => element("div", "", `${status.node}: ${p}`)));
    showFigures();
    showStages();
    showMembers();
    showTables(status);
    showDetail(status);
    refreshGroups(token);
  } else {
    if (status) status.refusals = []; // Their examples are clients' data, which may be due for erasure.
    closeDetail();
    const others = status?.members.filter((m) => m.name !== status.node).slice(0, 8).map(link) ?? [];
    const what = failure?.status ? `has answered ${failure.status}: ${failure.message}.` : "is not answering.";
    showHealth("bad", "no answer");
    showProblem(`${status?.node ?? "This node"} ${what}`, others.length ? " Every node serves this page:" : "", ...others);
  }
  showRefusals();
  showPlots();
}

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // Mail and chat programs put a token in quotes, or add characters that can't be seen.
  const token = $("token").value.replace(/\p{Cf}/gu, "").trim().replace(/^["'“”„‘’«»](.*)["'“”‘’«»]$/, "$1").trim();
  $("token").value = "";
  if (!/^[ -~]+$/.test(token)) return signOut("That token is wrong: it has a character that no token has, such as a curly quote.");
  sessionStorage.setItem("token", token);
  refresh();
});
$("sign-out").addEventListener("click", () => signOut());
$("filter").addEventListener("input", showRefusals);
addEventListener("hashchange", () => status && showDetail(status));

if (!currentToken()) signOut();
for (;;) {
  await Promise.all([refresh(), new Promise((resolve) => setTimeout(resolve, 1000))]);
}
