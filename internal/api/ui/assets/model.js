// Turns the sites' summaries into what the page shows. The numbers of levels and
// cells are those of internal/wire/summary.go.

export const Level = { done: 100, failed: 101, silent: 102, uninvolved: 103, straggling: 128 };
export const Phase = { working: 0, done: 1, failed: 2, silent: 3 };
export const fetchingCell = -1;

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const fromPeers = (sources) => sources.site + sources.remote;

// state names a level as the style sheet does.
export function state(level) {
  if (level >= Level.straggling) return "late";
  return { [Level.done]: "done", [Level.failed]: "failed", [Level.silent]: "silent" }[level] ?? "working";
}

export function describe(level) {
  const words = { late: `straggling, at ${level - Level.straggling}%`, working: `at ${level}%`, done: "verified" };
  return words[state(level)] ?? state(level);
}

// releases joins the sites' parts of each release.
export function releases(summaries) {
  const byID = new Map();
  for (const summary of summaries) {
    for (const release of summary.releases ?? []) {
      const levels = Array.from(atob(release.levels), (c) => c.charCodeAt(0));
      const machines = levels
        .map((level, i) => ({ level, name: summary.machines[i] }))
        .filter((m) => m.level !== Level.uninvolved);
      const done = machines.filter((m) => m.level === Level.done).length;
      byID.set(release.id, [...(byID.get(release.id) ?? []), { ...release, site: summary.site, machines, done }]);
    }
  }
  return Array.from(byID, ([id, parts]) => join(id, parts));
}

function join(id, parts) {
  const total = (value) => sum(parts, value);
  const gravity = (m) => ({ [Phase.failed]: 2, [Phase.silent]: 1 })[m.progress.phase] ?? 0;
  const lack = (m) => m.progress.size - m.progress.held;
  const moving = parts.filter((p) => p.rate > 0 && p.held < p.wanted);
  return {
    id,
    parts,
    name: parts[0].name ?? "Private release",
    commit: parts[0].commit?.slice(0, 8) ?? "",
    size: Math.max(...parts.map((p) => p.size)),
    longest: Math.max(...parts.map((p) => p.longest)),
    rest: Math.min(...parts.map((p) => p.rest)),
    left: Math.max(0, ...moving.map((p) => (p.wanted - p.held) / p.rate)),
    held: total((p) => p.held),
    wanted: total((p) => p.wanted),
    rate: total((p) => p.rate),
    origin: total((p) => p.received.origin),
    saved: total((p) => fromPeers(p.received)),
    coded: total((p) => p.received.saved ?? 0),
    machines: total((p) => p.machines.length),
    done: total((p) => p.done),
    late: total((p) => p.machines.filter((m) => m.level > Level.done).length),
    stragglers: parts
      .flatMap((p) => (p.stragglers ?? []).map((m) => ({ ...m, site: p.site })))
      .sort((a, b) => gravity(b) - gravity(a) || lack(b) - lack(a)),
  };
}
