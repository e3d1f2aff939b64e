// Keeps the live page up to date. Names come from users, so they go into the page only as text.
"use strict";

const { names, shades, bounds_s, server } = JSON.parse(document.body.dataset.fixed);
const FILLS = { down: "#22282f", paused: "#0072b2", silent: "#c3cad2" };
const MOST_POINTS = 600;
const FRESH_MS = 3000; // Figures count as live for so long after the hosts were asked.
const points = [];
let last = null;
let expiry = null;

const text = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });

function showLines([phase, ...lines]) {
  document.getElementById("phase").textContent = phase;
  const body = document.getElementById("status");
  if (lines.length) body.replaceChildren();
  for (const line of lines) {
    const row = body.insertRow();
    for (const part of line.match(/^(Fault \d+|\S+) *(.*)/s).slice(1)) row.insertCell().textContent = part;
  }
}

function showMap(map, state) {
  const known = new Map(state.nodes.map(([name, ...rest]) => [name, rest]));
  const dots = [];
  for (const dot of map.querySelectorAll("[data-node]")) {
    const name = names[dot.dataset.node];
    const [condition, use] = known.get(name) ?? ["silent", 0];
    dot.querySelector("use, path").style.fill = FILLS[condition] ?? shades[Math.round(use * (shades.length - 1))];
    dot.firstElementChild.textContent = `${name}: ${condition === "up" ? `${text(100 * use)}% in use` : condition}`;
    dots[dot.dataset.node] = dot;
  }
  map.querySelectorAll(".cut").forEach((line) => line.remove());
  const centre = (box) => `${box.x + box.width / 2} ${box.y + box.height / 2}`;
  const paths = state.cut.map((ends) => `M${ends.map((node) => centre(dots[node].getBBox())).join("L")}`);
  for (const path of paths) {
    const line = map.appendChild(document.createElementNS(map.namespaceURI, "path"));
    line.setAttribute("class", "cut");
    line.setAttribute("d", path);
  }
}

// A site that has moved counts from nothing again, and a run that has lost a machine goes back in time.
function addPoint(state) {
  const sites = new Map(state.sites.map(([name, ...counts]) => [name, counts]));
  const before = last;
  last = { time_s: state.time_s, sites };
  while (points.at(-1)?.time_s >= state.time_s) points.pop();
  if (!before || state.time_s < before.time_s) return;
  const sums = Array(bounds_s.length + 3).fill(0);
  for (const [name, counts] of sites) {
    const earlier = before.sites.get(name);
    if (earlier?.every((count, at) => count <= counts[at])) counts.forEach((count, at) => (sums[at] += count - earlier[at]));
  }
  const [delivered, waited_s, ...waits] = sums;
  const ended = waits.reduce((sum, count) => sum + count);
  let below = 0;
  const bound_s = bounds_s[waits.findIndex((count) => (below += count) >= 0.99 * ended)];
  const wait = ended ? [(1000 * waited_s) / ended, 1000 * bound_s] : [NaN, NaN];
  wait.push(1000 * state.longest_open_s);
  points.push({ time_s: state.time_s, rate: [delivered / (state.time_s - before.time_s)], wait });
  points.splice(0, points.length - MOST_POINTS);
}

function showChart(id) {
  const chart = document.getElementById(id);
  const [start, end] = [points[0].time_s, points.at(-1).time_s];
  const top = Math.max(0, ...points.flatMap((point) => point[id]).filter(Number.isFinite)) || 1;
  const labels = chart.querySelectorAll("text");
  [text(top), `${start.toFixed(1)} s`, `${end.toFixed(1)} s`].forEach((label, at) => (labels[at].textContent = label));
  points.at(-1)[id].forEach((latest, at) => {
    const drawn = points.filter((point) => Number.isFinite(point[id][at]));
    const place = (point) => `${50 + (305 * (point.time_s - start)) / (end - start || 1)},${120 - (110 * point[id][at]) / top}`;
    chart.querySelectorAll("polyline")[at].setAttribute("points", drawn.map(place).join(" "));
    document.getElementById(`${id}-${at}`).textContent = Number.isFinite(latest) ? text(latest) : "–";
  });
}

function withdrawFigures(word) {
  document.querySelectorAll(".latest").forEach((figure) => (figure.textContent = word));
}

function showSilence(lines) {
  showLines(lines);
  document.body.classList.add("stale");
  withdrawFigures("unknown");
}

async function refresh() {
  const silence = { lines: ["This page's machine does not answer. The cluster may have ended, or may go on without it."] };
  const state = await fetch("state", { signal: AbortSignal.timeout(30000) }).then((answer) => answer.json()).catch(() => silence);
  if (state.server && state.server !== server) return location.reload();
  setTimeout(refresh, 1000);
  clearTimeout(expiry);
  document.getElementById("partial").hidden = !state.partial;
  const standsStill = Boolean(state.nodes) && state.time_s === last?.time_s;
  document.getElementById("still").hidden = !standsStill;
  if (!state.nodes) return showSilence(state.lines);
  const outOfDate = ["The cluster is slow to answer, so this page is out of date."];
  const left_ms = FRESH_MS - 1000 * state.age_s;
  if (left_ms <= 0) return showSilence(outOfDate);
  expiry = setTimeout(showSilence, left_ms, outOfDate);
  showLines(state.lines);
  document.body.classList.remove("stale");
  document.querySelectorAll("#map svg").forEach((map) => showMap(map, state));
  if (standsStill) return withdrawFigures("–");
  addPoint(state);
  if (points.length) ["rate", "wait"].forEach(showChart);
}

refresh();
