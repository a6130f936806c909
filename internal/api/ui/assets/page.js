// Polls the node while the page is visible, and keeps the document in step. Names
// come from other machines, so they are only ever set as text.

import { drawMachines, drawPieces, drawRates } from "./charts.js";
import { Phase, describe, fromPeers, releases, sum } from "./model.js";
import { count, duration, list, number, percent, rate, seconds, size } from "./words.js";

const pollPause = 1000;
const firstAnswer = 4000; // how long the sites get before they are said not to answer
const chartSpan = 120_000;
const linger = 8; // seconds for which a finished release keeps its card
const fewStragglers = 4;

const $ = (selector, root = document) => root.querySelector(selector);
const samples = new Map(); // by site
const expanded = new Set(); // the releases whose stragglers are all shown
const arrival = new Map(); // the order in which releases appeared, so that cards stay put
let fleet = null;
let lookingSince = performance.now();

// fill sets the text of an element's fields. What has not changed keeps its selection.
function fill(element, values) {
  for (const [field, text] of Object.entries(values)) {
    const target = element.dataset.field === field ? element : $(`[data-field="${field}"]`, element);
    if (target.textContent !== text) target.textContent = text;
  }
}

// repeat gives a parent one copy of a template for each item.
function repeat(parent, template, items, update) {
  while (parent.children.length > items.length) parent.lastElementChild.remove();
  while (parent.children.length < items.length) parent.append($(`template#${template}`).content.firstElementChild.cloneNode(true));
  items.forEach((item, i) => update(parent.children[i], item));
}

const lines = (parent, texts) => repeat(parent, "line", texts, (li, text) => fill(li, { text }));
const query = () => $("#find").value.trim().toLowerCase();
const patient = () => performance.now() - lookingSince < firstAnswer;

function render() {
  if (!fleet) return;
  const summaries = Object.values(fleet.sites).filter(Boolean);
  const all = releases(summaries);
  all.forEach((r) => arrival.has(r.id) || arrival.set(r.id, arrival.size));
  const open = all.filter((r) => r.done < r.machines || seconds(r.rest) < linger);
  const finished = all.filter((r) => !open.includes(r)).sort((a, b) => a.rest - b.rest);
  const resting = (r) => Number(seconds(r.rest) >= linger);
  open.sort((a, b) => resting(a) - resting(b) || arrival.get(a.id) - arrival.get(b.id));

  if (summaries.length > 0) renderFigures(summaries);
  renderFound(summaries, all);
  repeat($("#sites"), "site", Object.entries(fleet.sites), renderSite);
  lines($("#warnings"), summaries.flatMap((s) =>
    [...(s.holdups ?? []).map(describeHoldup), ...(s.warnings ?? [])].map((w) => `${s.site}: ${w}`)));
  repeat($("#releases"), "release", open, renderRelease);
  repeat($("#history tbody"), "finished", finished, renderFinished);
  $("#history").hidden = finished.length === 0;
  $("#idle").hidden = open.length > 0 || summaries.length === 0;
  fill($("#idle"), { home: fleet.home });
  document.title = list(open.length > 0 && percent(sum(open, (r) => r.held), sum(open, (r) => r.wanted)), "Kettle");
}

function renderFigures(summaries) {
  const total = (value) => sum(summaries, value);
  const silent = total((s) => s.silent?.length ?? 0), absent = Object.keys(fleet.sites).length - summaries.length;
  const origin = total((s) => s.received.origin), saved = total((s) => fromPeers(s.received));
  const remote = total((s) => s.rates.remote), coded = total((s) => s.received.saved ?? 0);
  fill($("#figures"), {
    machines: number(total((s) => s.machines.length) - silent),
    machinesNote: list(`in ${count(summaries.length, "site")}`, silent && `${number(silent)} more silent`,
      absent && !patient() && `${count(absent, "site")} not answering`),
    origin: rate(total((s) => s.rates.origin)),
    originNote: `${size(origin)} since the daemons started`,
    peers: rate(total((s) => fromPeers(s.rates))),
    peersNote: list(remote ? `${rate(remote)} of it between sites` : "within sites", coded && `${size(coded)} saved by coding`),
    saved: size(saved),
    savedNote: saved ? `${percent(saved, saved + origin)} of all that machines received` : "nothing shared yet",
  });
}

function describeHoldup({ name, addr, waiting, why }) {
  return `${name ? `${name} (${addr})` : addr} is holding up ${waiting} ${waiting === 1 ? "machine" : "machines"}: ${why}`;
}

function renderSite(card, [name, summary]) {
  const silent = summary?.silent?.length ?? 0;
  card.classList.toggle("absent", !summary);
  fill(card, {
    name,
    machines: summary ? list(count(summary.machines.length - silent, "machine"), silent && `${number(silent)} silent`) : "",
    rate: summary ? rate(summary.rates.origin) : "",
    note: summary ? "from the origin" : patient() ? "Asking…" : "Does not answer",
    coordinator: summary ? `coordinator ${summary.coordinator}` : "\u00a0",
  });
  drawRates($("canvas", card), samples.get(name) ?? [], chartSpan);
}

function renderRelease(card, r) {
  const complete = r.done === r.machines;
  fill(card, {
    name: r.name,
    commit: r.commit,
    size: size(r.size),
    pace: list(`${number(r.done)} of ${count(r.machines, "machine")} verified`, r.rate && rate(r.rate),
      r.coded && `${size(r.coded)} saved by coding`, timeLeft(r), complete && `longest wait ${duration(seconds(r.longest))}`),
    percent: complete ? "100%" : percent(Math.min(r.held, r.wanted - 1), r.wanted),
  });
  $("progress", card).value = r.wanted ? r.held / r.wanted : 0;
  const crowd = Math.max(...r.parts.map((p) => p.machines.length)), wanted = query();
  repeat($(".rows", card), "row", r.parts, (row, part) => {
    const n = part.machines.length, done = `${number(part.done)} of ${number(n)} verified`;
    fill(row, { site: part.site, done, copies: `${(part.received.origin / (part.size || 1)).toFixed(2)}× from the origin` });
    $(".machines", row).ariaLabel = `Machines in ${part.site}: ${done}`;
    drawMachines($(".machines", row), part.machines, crowd, (name) => name.toLowerCase().includes(wanted));
    // A site in which nobody waits sends no map: its finished machines have every piece.
    drawPieces($(".pieces", row), part.files ?? [{ path: "Every file", size: part.size, cells: [part.done] }], n);
  });
  renderStragglers(card, r);
}

function timeLeft(r) {
  const slowest = Math.max(0, ...r.stragglers.map(({ progress: p }) => (p.rate ? (p.size - p.held) / p.rate : 0)));
  return r.left && `about ${duration(r.left)} left${slowest > 1.5 * r.left ? `, ${duration(slowest)} for the slowest` : ""}`;
}

function renderStragglers(card, r) {
  const all = expanded.has(r.id), button = $("button", card);
  $(".stragglers", card).hidden = r.stragglers.length === 0;
  button.hidden = r.stragglers.length <= fewStragglers;
  button.onclick = () => {
    expanded[all ? "delete" : "add"](r.id);
    render();
  };
  const more = r.stragglers.length < r.late ? `Show the worst ${r.stragglers.length}` : "Show all";
  fill(card, { stragglers: count(r.late, "straggler"), more: all ? "Show fewer" : more });
  repeat($("tbody", card), "straggler", all ? r.stragglers : r.stragglers.slice(0, fewStragglers), (row, m) => {
    const p = m.progress;
    const slow = p.rate ? `receives ${rate(p.rate)}, and needs about ${duration((p.size - p.held) / p.rate)} more` : "receives nothing";
    const [hue, why] = {
      [Phase.failed]: ["failed", `failed: ${p.why}`],
      [Phase.silent]: ["silent", "does not answer"],
    }[p.phase] ?? ["late", p.why ?? slow];
    row.className = hue;
    fill(row, {
      name: m.name ?? "", addr: m.addr, site: m.site, why,
      percent: percent(p.held, p.size), elapsed: duration(seconds(p.elapsed)),
    });
  });
}

function renderFinished(row, r) {
  fill(row, {
    name: r.name, commit: r.commit, size: size(r.size), machines: number(r.machines),
    longest: duration(seconds(r.longest)), origin: size(r.origin), saved: size(r.saved),
    rest: `${duration(seconds(r.rest))} ago`,
  });
}

function renderFound(summaries, all) {
  const shown = 8, wanted = query();
  $("#found").hidden = wanted === "";
  if (wanted === "") return;
  const found = summaries.flatMap((s) =>
    s.machines.map((name, i) => ({ name, site: s.site, silent: s.silent?.includes(i) })).filter((m) => m.name.toLowerCase().includes(wanted)));
  const texts = found.slice(0, shown).map(({ name, site, silent }) => {
    const parts = all.map((r) => {
      const own = r.parts.find((p) => p.site === site)?.machines.find((m) => m.name === name);
      return own && `${r.name} ${describe(own.level)}`;
    });
    return list(name, site, silent && "silent", ...parts);
  });
  if (found.length > shown) texts.push(`and ${number(found.length - shown)} more`);
  lines($("#found"), found.length > 0 ? texts : ["No machine has that in its name or address."]);
}

function renderOrders(report) {
  const rows = report.orders.flatMap((order) => (order.progress ?? []).map((tally) => ({ order, tally })));
  $("#orders").hidden = rows.length === 0;
  repeat($("#orders tbody"), "order", rows, (row, { order, tally }) => {
    const behind = (tally.behind ?? []).slice(0, fewStragglers), more = tally.machines - tally.done - behind.length;
    fill(row, {
      target: order.target, selection: list(...(order.selector ?? []), ...(order.hosts ?? [])), site: tally.site,
      versions: number(tally.versions), done: `${number(tally.done)} of ${number(tally.machines)}`,
    });
    const reasons = behind.map(({ name, addr, progress: p }) => `${name ?? ""} (${addr}): ${p.why ?? percent(p.held, p.size)}`);
    lines($("ul", row), [tally.trouble, ...reasons, more && `and ${number(more)} more`].filter(Boolean));
  });
}

async function pollOrders() {
  if (!document.hidden) {
    await fetch("/-/page/orders.json", { signal: AbortSignal.timeout(10 * pollPause) })
      .then((response) => response.json())
      .then(renderOrders, () => {}); // The pulse says if the daemon does not answer.
  }
  setTimeout(pollOrders, 3 * pollPause);
}

function sample() {
  const time = performance.now();
  for (const [name, summary] of Object.entries(fleet.sites)) {
    const kept = (samples.get(name) ?? []).filter((s) => time - s.time <= chartSpan);
    samples.set(name, summary ? [...kept, { time, rate: summary.rates.origin }] : []);
  }
}

// poll makes no request from a hidden tab, so that the fleet stops working for it.
async function poll() {
  if (document.hidden) {
    lookingSince = performance.now();
  } else {
    const fresh = await fetch("/-/page/fleet.json", { signal: AbortSignal.timeout(5 * pollPause) })
      .then((response) => response.json())
      .catch(() => null);
    document.body.classList.toggle("lost", !fresh);
    $("#pulse").textContent = fresh ? `Live, from ${fresh.home}` : "This machine’s daemon does not answer. Trying again…";
    if (fresh) {
      fleet = fresh;
      sample();
      render();
    } else {
      lookingSince = performance.now();
    }
  }
  setTimeout(poll, patient() && !document.hidden ? pollPause / 2 : pollPause);
}

document.addEventListener("pointermove", (event) => {
  const tip = $("#tip"), text = event.target.tip?.(event.offsetX, event.offsetY);
  tip.hidden = !text;
  if (!text) return;
  tip.textContent = text;
  tip.style.left = `${Math.max(4, Math.min(event.clientX + 12, innerWidth - tip.offsetWidth - 20))}px`;
  tip.style.top = `${event.clientY - tip.offsetHeight - 10}px`;
});
$("#find").addEventListener("input", render);
addEventListener("resize", render);
poll();
pollOrders();
